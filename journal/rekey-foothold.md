# A re-key's least share follows the calls

**Problem.** [Real machines](real-machines.md) showed three faults, which looked unrelated.

| Where | What happened |
|---|---|
| 300 nodes at the peak, five on four cores, with pages of store version 6 | 8,500 calls failed in the move, and read p99 went from 40 to 630 ms. |
| The same | The check was half done in 0.9 s, and took 36 s on the shard of an owner with a million rows. |
| Three nodes with cold data | The move made 6,100 rows a second where the pace allowed 9,600, with the nodes mostly idle. |

**Cause.** A re-key gives way once threads wait 0.2 ms for a core. On a shared machine that sign is always on: in each reproduction below, the pacer's leisure stood near zero.
So the re-key always ran at its least share, an eighth of a core, and nothing that calls felt could change that. An eighth was too little for the idle nodes, and too much for the full ones. It was no true eighth either:

- A row is charged twice its entry's time. Where pages mix namespaces, a profile had five times as much in write-back as in the entries. That ran at full speed, and for seconds after the move.
- A rest lasts a second at most, but a batch could have 1,024 rows. So a low allowance did not bind.
- The check rested seven times as long as a step had taken, with its waits. In 6 s on the large owner it computed for 0.57.

## The changes

1. The check pays for its thread's processor time, and for an eighth of its waits.
2. The least share, or foothold, doubles every 2 s up to 3/8. It is at most 1/8 while one call in ten is delayed, or threads wait 1 ms for a core.
   At one in four, or 2 ms, it falls to 1/64 within a second. A node that only follows counts the writes that it applies as callers. The check keeps 1/8.
3. A batch has no more rows than its busiest voter allows in a second, but at least 64.
4. Below 1/8, the write-back of moved rows rests in proportion. The budget of the tails overrides that.

## Measured

All runs were on one shared virtual machine, at the default pace, with one row in 24 moving. Old and new took turns. No run on 300 nodes has been made since.

**Full.** Three nodes shared one core, of which 13,000 calls a second took 0.7. Store version 6 had loaded 1.35 million records, a million of them for one owner. The move was watched for its first 25 s.

| | Before | Now |
|---|---|---|
| Failed calls | 28,411; 17,636; 24,508 | 0; 0; 0 |
| Read p50 in ms, against 1.5 to 1.9 in calm | 95; 132; 107 | 3.5; 4.4; 3.9 |
| Read p99, against 9 to 19 | 6,152; 10,050; 7,042 | 132; 116; 50 |
| Rows moved a second | 1,447; 1,571; 1,499 | 732; 709; 722 |
| Seconds for the check | 14.3; 20.5; 16.0 | 10.9; 10.2; 9.2 |

At 7,000 calls a second neither failed a call, in one run each. Read p50 went from 10.9 to 2.5 ms, p99 from 139 to 100, and the move from 1,767 to 1,251 rows a second.
So calls still notice it. The likely cause is that one fold of a large owner rewrites hundreds of pages without a rest. That owner's move is no quicker than it was.

**Cold.** Three nodes had 2.6 million records, about 2 GB of files each within 320 MB of memory, beside 3,000 calls a second. On six quiet cores, old and new both kept the pace: 9,558 and 9,611 rows a second.
So the disk was not the limit. On four cores, of which another process took a third in bursts of 2 ms, the old binary did as on the real machines:

| | Before | Now |
|---|---|---|
| Rows moved a second | 5,076; 6,619; 6,093 | 8,149; 9,433; 9,344 |
| Rows restored a second | 5,794; 6,228; 5,945 | 8,370; 8,919; 8,553 |
| Seconds for the check | 11.0; 7.8; 4.5 | 6.4; 3.8; 4.8 |
| Read p99 in the move, in ms | 42; 31; 32 | 45; 30; 35 |

For 500 million rows on 300 nodes, that is 8.8 to 10.2 minutes for the move, where it was 12.6 to 16.4. The way back takes 9.3 to 10.0. **With the check's 2.6 to 4.5 minutes, the aim of ten is still missed.**

**Each change alone.** The first took the check of a large owner from 9.4, 13.2 and 19.8 s to 5.6, 10.2 and 9.3, with six nodes on two cores that other work was using too.
The gain on cold data is the second's, since the third and the fourth only slow a re-key. On the full core, those three were not measured apart.

## What did not work

| Idea | Result |
|---|---|
| The cold nodes wait for the disk, so let each batch ask for 32 owners ahead | A wrong guess. It moved 9,633 rows a second on the quiet cores, and read 4% more. Batches of different shards overlap already. A slower disk may yet need it. |
| Only lower the share, and never raise it | On cold data beside other work, the move made 3,845 rows a second, with the nodes on one core of four. |
| Halve the share for as long as the smoothed signs show distress | One stall then counted several times. Beside other work, and with that read-ahead, the move fell to 1,768 rows a second, and reads gained nothing. Now the latest signs must show it too, and a step takes 30%. |
| Raise the default pace beyond 3,200 where calls leave time | Not tried again. It [costs the turns their yield](rekey-pace.md#the-default). |

A node whose calls are always in distress now holds its shards to as little as 64 rows a second for each leader, at any pace. That is deliberate: a slow re-key harms less than a failed call.

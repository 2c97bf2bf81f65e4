# The speed of export and import

At `6314015` an export with embeddings ran at 550 rows a second, and an import of an export at 6,000 to 13,000. The aim was five times each,
and then PostgreSQL's `COPY`. All figures are of `compare --transfer` on six cores of a busy shared host, whose speed drifts by a quarter between runs.
Profiles are of `perf` on all processes at once.

## Export

The command spent 81 µs on a row, and 1,670 µs with 1,536 dimensions. It read every page twice, once for its cursor, read one page at a time, and parsed and printed every float.

| Change | Gain |
|---|---|
| Skim for cursors with an offset and a limit of 1 | Each row is fetched once, and not twice |
| Copy an embedding's text from the reply into the line, and parse the rest with `segmentio/encoding` | With the skim, the command spends 17 µs on a row, and 115 µs with floats |
| Read an owner's summary of imports once for a page, and not twice for each row | It was 19% of the servers' time |
| Read up to 16 pages ahead, while they come with half of their validity left | About 3.5 cores work, where it was 1.5 |

They were built together, so only their shares in the profiles tell them apart. Together they give 6 to 17 times.

A route that writes the lines in the gateway would save another third. It was not built: a move often begins at an older cluster, so the present way would have had to stay beside it.
What is left with floats is the gateway's printing of them, at 43% of the servers' time.

## Import

One owner's batches went one at a time, so decoding, the sync and applying never overlapped. A batch can now name the one before it, and the shard refuses it
unless that one has applied. Order thus rests on the log, whatever gateways and retries do. Pacing the sends, or ordering them in a gateway, would fail behind a load balancer.
The leader holds back a batch that has come early, only to spare the refusal.

The first leader kept a list of the imports that it had logged. One run stalled for 1.1 s, which fits a change of leader that found the list empty. It now asks the shard's state.

A deep chain seemed free, and was not: a read waits until its shard has applied all that is committed. For 100,000 new lines:

| Chain | Lines in a batch | Under way | One owner: rows a second | p99 of others' gets, ms | 1,000 owners: rows a second | p99, ms |
|---|---|---|---|---|---|---|
| 1 (`6314015`) | 256 | 12 MiB | 13,200 | 6.5 | 15,000 | 15 |
| 8 (`c59daf63`) | 256 | 9 MiB | 31,300 | 28 | 45,700 | 30 |
| 4 (`5ec24493`) | 128 | 2,048 lines | 33,800 | 7.9 | 51,700 | 23 |
| **3** | **256** | **1,024 lines** | 41,900 | 8.0 | 41,900 | 18 |
| 6 | 64 | 512 lines | 30,600 | 7.9 | 37,800 | 11 |

| Other change | Gain |
|---|---|
| Send lines undecoded, with packed embeddings, and decode only after a refusal | The command's 37 µs a row became 14, and 700 became 290 with floats |
| Owners take turns in a window of 48 MiB, where 64 lanes shared 12 | With the next three rows, the servers' 240 µs for an alternating line became 74 |
| Look a line's name and evidence up once, and skip the evidence in a first import | They were 8% and 10% of the servers' time |
| A bitmap spares a long batch the search of its own writes | It was 7% |
| No entry over 16 KiB is evaluated ahead of its turn. Each import had passed for a cold one | It was 10% |

## What is out of reach

Imports are 1.9 to 4.5 times as quick, not 5. A copied line costs 131 µs: 15 in the command, about 15 in the gateway, and about 33 in each of three replicas. Six cores
could do 46,000 of those a second, and five times would be 64,000. The profile is flat: the largest part is allocation, at 12%. Each replica judges each line, where
a PostgreSQL standby only replays pages. To log the leader's verdicts, as is done for plain puts, would be the next step.
An import of an export also waits 0.4 to 1 s for its mark. An owner of three lines costs a request, an entry and a remembered outcome, which only a request for many owners would spread.

## A second look at the replicas

| Change | Its share of the nodes' time before, for copied lines |
|---|---|
| A batch looks a new name up without sorting its own rows into a tail, and its commit appends an owner's rows at once | 10% |
| A plain copy lapses. It had passed for a moved row with a quarantined copy, so it wrote two keys of the expiry index, and later needed a sweep | About 6%, by estimate |
| A line's scope is hashed once, the marks are listed once for a request, and no row is built to ask policies that do not exist | 2% |

The gateway's check of nesting also skips strings now. Three alternating runs of 100,000 lines, before and after:

| Load | Servers' µs a line | Thousands of lines a second | Median p99 of others' gets, ms |
|---|---|---|---|
| 1 owner, new lines | 84, 74, 92 to 72, 61, 83 | 46, 50, 39 to 51, 61, 45 | 9.3 to 8.3 |
| 1 owner, copies | 124, 123, 138 to 110, 123, 117 | 26, 25, 23 to 27, 24, 27 | 10.5 to 9.7 |
| 1,000 owners, new lines | 74, 78, 75 to 73, 54, 70 | 53, 50, 51 to 47, 66, 51 | 10.8 to 11.4 |
| 1,000 owners, copies | 121, 116, 130 to 101, 91, 106 | 30, 31, 28 to 32, 36, 32 | 12.9 to 13.1 |

Five times is still out of reach, and logging the leader's verdicts would not bring it: judging, less the lookup of the name, was only 6% of the nodes' time.
The rest is decoding, copying and collecting, in dozens of places. An owner of three lines is evaluated three times: in memory, by a scout, and in its turn.

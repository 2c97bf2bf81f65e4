# A reboot beside a lost zone

**Problem.** While a zone is away, a rebooted node's shards have no majority until it has opened its store. On real machines that took 5 to 19 s, and 60,000 to 590,000 calls failed.
The commit log's length followed `--memory-mb`: 650 MB at the default, with each row in it twice, as a Raft entry and in the log of tails. The promise of 1 s began only after the replay.

**Method.** Six nodes and 60 shards on six cores of a busy, shared Xeon machine. A flood of puts over 40,000 owners fills the logs, and 45 s at 1,500 puts a second follow.
A zone is killed, and under 10,000 checked calls a second a node with the default memory and one core is killed, loses its witness and its cached files, and starts.
Three busy loops on that core stand for a machine whose nodes start together. Each build needs a cluster of its own, so these runs followed each other and did not alternate.
The machine was quietest in the bold row: six other runs of this change and its earlier forms opened in 0.69 to 1.06 s, and their longest calls took 1.33 to 1.76.

| | MB read | Opens in, s | The longest call, s | Failed calls |
|---|---|---|---|---|
| `8f6e57b7` | 654 to 682 | 4.33; 2.73; 3.44; 3.90 | 5.53; 4.01; 4.96; 5.15 | 23,420; 0; 0; 9,349 |
| With a quarter of a core | 668 | 11.27 | 10.14, the callers' limit | 56,099 |
| After a minute of 1,000 entries a second that its peers lack | 475 | 2.38 | 3.19 | 0 |
| `c32f8869` | 92 to 154 | **0.51; 0.47; 0.29** | **1.33; 1.27; 1.20** | 0; 0; 0 |
| With a quarter of a core | 111 to 189 | 1.38; 1.95; 2.09 | 1.87; 2.43; 2.73 | 0; 0; 0 |
| After that minute | 219 | 1.30 | 1.99 | 0 |

The zone caught up without a snapshot after that minute, in 4.9 s against 6.7. How long Raft's entries live is unchanged; only where they lie is.

Later the builds took turns on eight cores of a quiet EPYC machine, each with a new cluster. Another outage was timed on other cores meanwhile.

| | Opens in, s | The longest call, s | With a quarter of a core: failed calls | The flood: bytes written for a put and replica |
|---|---|---|---|---|
| `8f6e57b7` | 2.51; 3.02; 3.01 | 3.80; 4.28; 4.26 | 39,715; 36,376; 30,863 | 3,415; 3,458; 3,363 |
| `32676c3d` | 0.77; 0.51; 0.96 | 1.29; 1.22; 1.75 | 0; 0; 0 | 5,038; 5,056; 4,879 |

So a flood of 19,000 puts a second writes nearly half as much again, for the same CPU. The slower floods below wrote a sixth more.
In that other outage, of 2.5 s at 5,500 HTTP calls a second, the old build failed 36,797, 586 and 58,377 calls, and the new one none. Their longest calls took 29.5, 5.7 and 44.4 s, against 4.0, 4.1 and 3.9.

On real machines a quick start was [not enough](bugs/a-rebooted-node-leads-too-soon.md).

## The tails

Write-back now begins at 24 MiB of tails. The first trial made that the tails' whole budget. By reading, writes would then wait at 36 MiB, and a start from an older binary's log
would hold the loop until it had written most of it back. So the budget stays, and the rest of it is room for bursts.
A node of `8f6e57b7` that had opened 459 MB in 1.95 s opened 476 MB in 1.45 s after the upgrade. The old binary then opened what the new one left. No call failed in either.

## The files

Files now have 8 MiB. The question was how many may stay for live entries, which otherwise move into Pebble.

These are single runs.

| Files | A flood into three nodes: bytes written for a put and replica | After the minute of lag: the log; opens in |
|---|---|---|
| Before: 40 of 24 MiB | 3,131 | 441 MB; 2.38 s |
| 40 (`05db486e`) | 3,578 | 246 MB and growing to 340; 0.98 s |
| 16 (`4ead589a`) | 5,651 | 137 MB; 1.28 s |
| 16, and up to 40 that are younger than 40 s (`c32f8869`) | 3,621 | 146 MB; 1.30 s |

With 16, a flood's Raft entries were all copied just before their trim. With 40, a lagging peer kept the log long just when a reboot matters, and nodes that share a disk wait for its bytes. Age tells the two apart.
**A wrong guess** was that the shorter log also opens sooner on one core. It does not: an entry costs more from Pebble than from the log. It only reads less.

## What it costs

| | Before | After |
|---|---|---|
| That flood, once: µs for a put and replica; put p99 | 86; 39 ms | 93; 34 ms |
| The flood into six nodes: bytes for a put and replica | 3,337; 3,362 | 3,996 |
| A re-key of 600,000 rows: rows moved a second on each node | 27,600; 26,300; 24,700 | 24,200; 26,900; 26,000 |
| Its rollback | 35,700; 35,200; 31,900 | 28,200; 34,800; 33,400 |
| Put p99 during the move, ms | 25; 25; 30 | 82; 19; 22 |
| `compare --shape concurrent`: loading 600,000 records, s | 7.5; 7.5; 8.0; 8.4 | 11.8; 9.4; 10.1; 9.5 |
| Its turns per CPU-second in the first 12 s after that load | 873; 905; 928; 790 | 841; 806; 850; 847 |
| The same over 40 s | 888; 874; 869 | 873; 844; 840 |
| Put p99 over those 40 s, ms | 9.4; 7.5; 31.9 | 8.5; 7.5; 30.0 |

So a bulk load takes about a quarter longer. A turn costs 1.7 to 3.6% more over 40 s, against a bound of 3%, and from 7% less to 12% more just after the load.
The re-keys and `concurrent` alternated, and the new build had other changes too. The re-keys and the flood into three ran against `1f40479c`, and the rest against `8f6e57b7`.
In one profile of those 12 s, write-back and shedding were each 1.4% of a node's time.
With the old threshold for tails and the new files, that load was no faster, and shedding with its flushes and compactions took 14%. So the cost is likely that of a bulk load's Raft entries, which now pass through Pebble.

## Reading

Entries that lie together are read at once, and a Raft entry is no longer copied to learn its term and size. On the same old log, a start makes 112,000 reads for 270,000, and takes 1.40 s of CPU for 1.88.

## The promise

A replica that starts may have promised a leader to help elect nobody for up to 1 s. It now counts that second from just before its store is opened (`OpeningSince`), and not from just after.

That is safe because the process then already holds the directory's lock and the node's address. Every promise made from that directory is older, and nobody else can change the store.
The slow start is then the same, to every peer, as an instant start followed by a pause, which a lease has always had to bear. A process on another directory was never covered
by this second, but by [the rejoin](old-disks.md), whose own wait is unchanged.

`TestAForgottenPromiseRunsWhileTheStoreOpens` kills a follower just as it has promised, and holds the second to both ends. It catches the planted `forgotten-promise-is-counted-too-early`.
The simulator's stores open in no time, so it runs as before.

**A second reader found the argument sound.** The time is taken after the lock and the address, on the clock that the replica compares it with, and a replica uses it for nothing else.

| What if | Then |
|---|---|
| The last process is only paused | It holds the lock, so this one does not start. |
| It runs on a copy, or on another machine with this id | The disk is not known to be current, so the rejoin decides. One that ends without some voter's answer waits a second of its own, unless that voter is lost or excused. |
| The clock does not count a pause | The wait only gets longer. |

The test's check for a stale read could not fail, since leases on a quick network end before any election. It now runs with the longest lease, and the planted bug gives a stale read.
On real nodes, a leader of version 6 with its lease of 0.9 s was cut off as its only follower was killed and started. Its last read began by 0.82 s, and no put was acknowledged before 1.2 s, in four rounds.
In four more, after a reboot or on a copy, no put was. A build that counted from 2 s earlier gave a stale read in its second round. No test holds the server to where it takes that time.

## From opening to serving

Seconds after the node listens, from the nodes' logs, where opening took about a second or more:

| | `8f6e57b7` | Now |
|---|---|---|
| Its shards have rejoined | 0.1 to 0.2 | 0.2, which is two heartbeats |
| Half of them have a leader | 0.3 to 0.9 | 0.2 to 0.3 |
| The last has one | 0.5 to 1.0 | 0.3 to 0.4 |
| The longest call ends | 0.8 to 1.3 | 0.5 to 0.8 |

The first look at a backup target runs beside the rejoin. With a directory as the target, the longest call ended 0.5 and 0.7 s after the node listened, as without. A slow target was not measured.

## What stands in the way

- **A longest call of 1.0 s.** The promise alone is that long, and a node that opens sooner only waits for it. Without a leader to go by, candidates then spread over 0.4 s.
- **The 0.2 to 0.4 s after the last election.** A node that has started takes no time for 0.5 s while a peer is unheard, since that one may alone know that the clocks have stepped.
  The figures fit that wait and the callers' backoff, which were not timed apart. It guards against a wrong time, and stays.
- **Opening in 0.4 s.** In a profile of 1.2 s, building tails was 31%, the first reading of the log 17%, a compaction 15%, and Raft's logs and the request ids 5% each. Less needs shorter tails, and so more writes.
- **Long Raft logs** are still read whole at a start, at roughly 10 µs an entry. To skip the applied ones, their terms and sizes would have to be stored apart, which is a new form.
- **A reboot amid a flood** reads up to 340 MB, and more if write-back has fallen behind.
- **The machine's own boot** takes far longer than all of this.

# Where a cold turn's time goes

**Problem.** In `day`, Lethe made 1.3 times PostgreSQL's turns per CPU-second. The floor is 3, which leaves about 1,070 µs for a turn, its clients and its share of the chores.

## The account

This is `perf record -e cpu-clock` of all processes, kernel included, while a cluster with `day`'s data and limits took 300 turns a second, with no chores. Leaders had gathered on one node.
The machine was a busy Xeon with four cores for the nodes and two for the clients. Its speed drifts by a fifth, so the two profiles shown are ones in which the unchanged clients cost about the same.

| µs a turn | Before: leader | Followers | After: all three | The least | What the least is |
|---|---|---|---|---|---|
| Decoding, admitting and replying | 81 | 16 | 93 | 20 | Two requests, and one copy of 60 KB |
| Nine reads, once their values are loaded | 179 | | 131 | 40 | 123 rows through the barrier |
| Loading values: the kernel | 150 | | 126 | 60 | 1.5 direct reads |
| Loading values: buffers, checksums, the cache | 62 | | 33 | 10 | The checksums |
| Raft, mail and the put's stages | 127 | 95 | 216 | 30 | A frame's bytes, on three nodes |
| Applying | 65 | 55 | 107 | 30 | As at peak |
| Syncs | 42 | 42 | 90 | 60 | Two direct writes |
| Sockets | 99 | 39 | 121 | 95 | Four sends and four receives |
| Sleeping and waking; the guard's timer | 144 | 86 | 200 | 85 | Six wake-ups |
| Write-back and moves | 79 | 36 | 50 | 10 | The row, appended three times |
| The collector | 54 | 12 | 34 | 0 | |
| Ticks, looks for sweeps, the rest | 56 | 24 | 67 | 10 | Heartbeats |
| **The nodes** | **1,138** | **406** | **1,267**, of which the leader 851 | **450** | |
| Clients: the library | 218 | | 193 | 40 | Decoding 123 rows |
| Clients: sockets, sleeping and waking | 154 | | 161 | 130 | Two round trips |
| Clients: the driver, its goroutines' stacks, the rest | 198 | | 197 | 190 | Every system pays it |
| **All** | **2,114** | | **1,818** | **810** | |

The least is an estimate, from the roofline's server and from [direct reads in C](cold-data.md#the-roofline).

| Counts for a turn | Before: leader | Followers | After: leader | Followers | Clients |
|---|---|---|---|---|---|
| Thread switches | 7.8 | 5.1 | 5.7 | 4.2 | 3.4 |
| System calls | 40 | 24 | 34 | 18 | 15 |
| Futex calls | 3.7 | 1.9 | 1.1 | 1.5 | 0.2 |
| Waits for a read of the disk | 2.1 | 0.2 | 1.0 | 0 | |
| Requests to the disk, with the syncs | 3.5 | 2.1 | 3.2 | 1.2 | |
| Syncs | 0.9 | 0.9 | 0.9 | 0.9 | |

A node computes for a third of the time at most, and otherwise waits for callers. The typical read takes 0.9 ms, and the slowest 1% take 2.1 to 2.5 ms while the disk is quiet. Those wait for several reads of the disk in turn.

## What was changed

The first four were profiled together. Each gain is the fall in the rows that only it touches, so none is a run by itself.

| Change | Why | Gain, µs a turn |
|---|---|---|
| A call keeps its worker through a quick read | Each wait woke two threads, and moved the loop to another core | About 45, and 2.6 futex calls |
| Short reads borrow values, and evicted buffers are used again | Values were 75% of all that the leader allocated | About 60, in loading and the collector |
| A head of 96 KiB, not 64 | Six lists of 20 rows of 400 bytes did not fit, so each cold turn of a larger owner went on into pages, one wait after another | About 55, and one wait of two |
| A disk with ample room keeps up to a quarter more garbage | Moves came every 15 s, and were 40% of all that was written | About 65. Segments took 946 MB, not 753, and after 14 minutes moves were still rare. |
| Few links wherever a node may well lead | Leaders gather after a load, on a node that had kept up to 24 links for each owner. That is the likely cause of `cold`'s 6.7 reads. | Not measured alone |
| A start fills the directories | Each owner's first read took a snapshot and two lookups. `day` measures seconds after a start, and so does a user after a rollout. | Not measured alone |
| The loop yields before the scheduler interrupts it | The monitor signalled each sleeping loop 40 times a second, and each time two more threads woke | About 35, after the profile above. [It had been turned down](one-wake-up.md#how-to-sleep) for its linkname, which the runtime has promised to keep. |
| Digests read directly, in windows that grow | Each value was fetched, charged, copied and dropped from the kernel's cache | An eighth of their rows' cost. Using the windows' buffers again was not measured alone. |

Buffers that are used again had been [judged too risky](cold-data.md#what-failed-or-was-left). Now only a read that says so borrows, and a value that any other reader has seen is left to the collector.
The shard's tests wipe every row once its read has ended, so an answer that points into one fails them.

## What failed, and wrong guesses

Five builds took turns in slices, in `concurrent` at 300 turns a second, once:

| Build | Nodes' µs | Clients' µs |
|---|---|---|
| Before this work | 1,003 | 525 |
| With the first six changes | 969 | 530 |
| And huge pages under the program's text | 974 | 536 |
| And under the heap too | 925 | 525 |
| Guided by a profile of `day` | 953 | 516 |

Huge pages gain 3% of a turn, but need a goroutine that reads the process's maps, and hold more memory. Neither was kept.

- Time entries for reads that meet an expired row were suspected. They do not show: a turn has 1.8 syncs, which are its put's.
- Followers were thought to read cold roots for a put. They read nothing.
- A put into a thread leaves the loop to ask whether its owner has had an import. Commit `9cd4fcec` let the loop look up keys that were lately read, and was taken out.
  The saver's wait over `PostgresSaver`'s was 0.80 to 0.93 without it and 0.85 to 0.90 with it, on a busy machine. Whether those puts then stayed on the loop was not checked.
- The hope had been one large item. No row is over an eighth.

## Old against new

`e0743086` and `ff6d3c5d` ran in turn on 32 vCPUs (AMD EPYC). The newer also has [shelves, tallied digests and other links](shelves.md), to which much of the fall in digests and purges is due.

| | `e0743086` | `ff6d3c5d` |
|---|---|---|
| `day`, µs a turn in all | 2,597; 2,307; 2,461 | 1,782; 1,738; 1,724 |
| Of that, turns and expiry | 2,123; 1,905; 2,007 | 1,592; 1,591; 1,554 |
| Digests | 252; 205; 256 | 99; 41; 69 |
| Purges | 182; 154; 164 | 57; 69; 68 |
| Read p99 with no chores, ms | 3.6; 3.2; 3.4 | 2.6; 2.4; 2.3 |
| `cold`, turns per CPU-second | 376; 558; 487 | 461; 616; 645 |
| Its disk reads a turn | 5.4; 5.1; 5.1 | 2.6; 2.7; 2.5 |
| Its files over live values | 1.87; 1.74; 1.75 | 1.97; 1.86; 1.87 |
| `fleet` over Valkey, with `Unhurried` | 1.01; 1.07; 1.05 | 1.06; 1.03; 0 |

The runs of `cold` and `fleet` met a busy host: its CPUs waited 10, 7 and 0 s in the older commit's, and 54, 8 and 119 s in the newer's. In that last run of `fleet`, read p99 was 18 ms, and Valkey's 23.
It was not repeated. `fleet` has not changed, and its floor of 0.95 held in the other five runs.

A run of `day` is too short to use up the larger allowance of garbage, so it sees fewer moves than a long one would. In the 14 minutes above, a turn wrote about 24 KB at the end, against 22 in these runs.

## Version 6 against version 7

`390c69e1` and version 7 ran in turn on 32 vCPUs (AMD EPYC), under version 7's `compare`, each with its own Go, Python and TypeScript clients. No answer was wrong.
Version 7 is `4d9d7970` in `day` and `cold`, where one run of PostgreSQL lay between the two and serves both. Elsewhere it is `0936d1bb`.

| | Version 6 | Version 7 |
|---|---|---|
| `day` over PostgreSQL | 1.28; 1.56; 1.67 | **0.69; 0.67; 0.71** |
| µs a turn in all. PostgreSQL's were 3,360; 3,294; 3,436. | 2,619; 2,112; 2,053 | 4,836; 4,919; 4,842 |
| Of that, turns and expiry | 1,910; 1,565; 1,538 | 5,118; 5,230; 5,184 |
| Digests | 215; 123; 67 | -325; -341; -382 |
| Purges | 451; 383; 405 | 31; 24; 30 |
| `cold` over PostgreSQL | 2.22; 1.99; 2.08 | 2.34; 2.06; 2.30 |
| Its median put, ms | 4.4; 4.4; 4.9 | 1.0; 1.1; 0.9 |
| `concurrent` over Valkey, where puts wait | 1.12; 1.12; 1.21 | 1.18; 1.16; 1.13 |
| `fleet` over Valkey, where puts wait | 0.99; 0; 0.98 | 1.02; 1.01; 1.10 |
| Median put by default in `concurrent`, ms | 4.5; 4.7; 5.4 | 1.0; 1.8; 1.1 |
| Python's ten calls: wait over SQL's, with gateways in the nodes | 1.58; 1.24; 1.07 | 1.12; 1.33; 1.13 |
| TypeScript's | 1.60; cut off; 1.62 | 1.20; 1.17; 1.36 |
| `LetheStore` over `PostgresStore` | 0.77; 0.93; 0.76 | 0.46; 0.50; 0.51 |
| The saver over `PostgresSaver`, at 50 turns | 1.11; 1.08; 1.14 | 0.92; 0.88; 0.89 |
| At 500 turns | Not run | 0.56; 0.57; 0.57 |

From `concurrent` down, the machine's CPUs waited 0, 329 and 45 s for the host's in version 6's runs, and 0, 48 and 9 s in version 7's. So version 6's later runs say little.
A limit of 170 s on the doors cut off that run of TypeScript, and all three of `Promise.all`. In `day`, only version 6's first run waited: 23 s.

**Those runs of `day` did not measure the plain turn.** It kills all nodes to pause the digests, warms up for 4 s, and takes the next 7.5 s as the turn's cost for the whole day.
With increments on, the nodes are then copying their shards to the target: the turn read about 400 KB and wrote 240. Every chore is set against that stretch, so all of version 7's figures for `day` are off.

One more run, with profiles and cut off in its purge, had both settings side by side. In that stretch `backup.(*Writer).Step` was 46% of a node with increments, and did not show without.

| Turns per CPU-second | Increments on | Off |
|---|---|---|
| Before the kill, with digests 24 times a day | 341 | 338 |
| After it | 179 | 528 |

So the increments themselves cost little. The copies are [patches](increments.md): nodes note every 5 s how far the target has their writes, and after a kill of all three nobody holds the rest.
`compare` now lets them rest for 12 s before a kill. With that, `e64d0676` made **2.09, 1.29 and 1.77** times PostgreSQL's turns, at 1,996, 3,063 and 2,119 µs. The CPUs waited 2, 20 and 4 s for the host's.
Version 6 was not run again beside those. PostgreSQL cost about a fifth more on that machine than on the one before, and Lethe's best run an eighth more than at `ff6d3c5d`. So the 2.09 shows no gain.

## After the bug fixes

`8f6e57b7` and `d9716fee` ran on a quiet 32-vCPU EPYC. Lethe's three days ran side by side, on cores that rotated, and PostgreSQL's followed, beside `concurrent`.

| | `8f6e57b7` | `d9716fee` | With `Unhurried` | The goal |
|---|---|---|---|---|
| `day`, µs a turn in all | 1,920; 2,285; 2,072 | 1,757; 2,069; 1,984 | 1,540; 1,850; 1,621 | |
| Cheaper by | | 8%; 9%; 4% | 20%; 19%; 22% | 5%; 15% with `Unhurried` |
| Over PostgreSQL | 1.73; 1.39; 1.70 | **1.89; 1.53; 1.78** | 2.16; 1.71; 2.17 | 2.0 in every run |
| `concurrent`, turns per CPU-second, in slices | 1,025; 947; 976 | 976; 902; 972 | | |
| Dearer by | | **5%; 5%; 0%** | | At most 3% |

An earlier set, of `662a3479` with all five systems at once on a host that was busy at first, made 1.65 and 1.90 times PostgreSQL, at 1% and 8% below `8f6e57b7`. Its third run failed, as told below.

- **The gain in `day` is only partly explained.** [Gathering](rounds.md#gathering-at-the-rate-of-a-day) accounts for the third run, and for some of the digests' row. In the other two both builds had gathered, and equal builds differ by about 5% in so short a stretch.
- **2.0 needs about 1,650 µs in all.** The plain turn costs that much alone, and the chores add 180. The account above still holds: no row is over an eighth.
- **The fixes up to `c6c1f9c9` cost nothing that shows.** Watermarks are 1 µs of a profiled turn, and a reply with no epoch skips the wait for evidence. In seven runs of `concurrent` in slices, that build was from 2% cheaper to 2% dearer than `8f6e57b7`.
- **Later changes made `concurrent` dearer.** In 11 runs on four busy cores, `ddc02ed3` cost 2 to 7% more than `8f6e57b7`, with a median of 2.4%, and nearly all of that in the nodes. In two more its leaders were spread, for a reason that was not traced, and it cost 10 and 12% more.
  The step is [the bounded commit log](reboots.md): `662a3479`, just after it, cost 4.4, 2.2 and 3.7% more than `c6c1f9c9`. That is the price of a quick reboot, and it stays. So the bound of 3% is not held in every run.

## Three small changes that did not show

Four builds took turns in slices, in `concurrent` at 300 turns a second, for 30 s each, on four cores of a busy EPYC. None was kept, and none was committed.

| Build | Nodes' µs | Clients' µs | Turns per CPU-second |
|---|---|---|---|
| `c6c1f9c9` | 833; 911; 1,102 | 423; 473; 569 | 797; 722; 599 |
| The nodes guided by a profile of `day` and `concurrent` | 833; 911; 1,096 | 427; 464; 565 | 793; 727; 602 |
| Huge pages under the nodes' heap | 788; 892; 1,043 | 415; 457; 537 | 831; 741; 633 |
| Of joined reads, only the one that sends reserves a stack | 805; 930; 1,096 | 411; 476; 590 | 823; 711; 593 |

- Huge pages seem to gain 4%, but that row's clients, which are unchanged, gained as much. In `day` on a quiet machine a plain turn cost 2,122 and 1,685 µs with them, beside 1,993 and 1,573 without.
- Having the leader of joined reads decode for all was not built, and the last row stands in for it. Growing stacks is 2.4% of a turn. Over half of that comes at a put or on entering `List`, before a read could join anything.
- A put's way without allocations or maps was not built either. Those are 84 µs on all three nodes, or 3% of the profiled turn. The largest sources of objects are in etcd's Raft, and none of ours has over 7%.

## A run of day that failed

One of 23 runs failed late, and its message was not kept. `compare` now ends with the cause, and its account gives each stretch's leaders and peak memory. **The failure has not shown again,** in 28 whole days,
and in 18 more that repeated the backup, the erases and the purge three times, half of them on `8f6e57b7`.

- Memory is an unlikely cause. Through all chores the largest node peaked at 107 to 129 MiB, of 192.
- While the past is loaded, before the limit is set, a node with `--memory-mb 144` peaked at 154 to 196 MiB, in old and new builds alike. That counts the binary's pages. It was not followed up.
- One run failed early, while five clusters loaded onto one disk: a batch was shed and then got no answer within 10 s, which the loader does not repeat.

## What stands in the way

**With all its data in memory, a turn at this rate still costs 1,500 µs,** as the last table shows. So no design of the cold path can reach 1,070. That is the Xeon's figure; the turn that costs 1,820 there costs 1,580 on the EPYC.
The disk's whole share is now about 250.

- **A put costs the nodes about 600 µs, and 57 at peak.** Each of its five wake-ups runs some hundreds of functions once, presumably on cold caches; this machine has no counters to show that. Half of it is the kernel's.
  Only fewer wake-ups for each put would help, which is what `Unhurried` buys with latency, and only at higher rates.
- **The clients cost 550,** of which every system pays about 320.
- What could still be had is small, and was not built: mail both ways on one connection (25 µs of bare acknowledgements), no wake-up for a leader's own sync (35), and looking at the expiry index only after a row was filed there (18).

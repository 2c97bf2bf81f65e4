# Where a turn's CPU goes

**Problem.** The baseline does about a fifth of Valkey's turns per CPU-second, and the goal is twice.
[Performance](../docs/performance.md) has the current figures. Those below are single runs of a throwaway
closed-loop driver on a busy 32-vCPU virtual machine (3 nodes on 6 cores, the client on 10), so they
show only large effects.

| Step | Node µs a turn | Client µs a turn |
|---|---|---|
| Baseline, 5,000 owners | 1,388 | 396 |
| A cache of owners, pooled reply buffers, coalesced commits, a 2 ms linger in a busy node | 616 | 358 |
| Small owners loaded whole, no appends that only announce a commit, no lookup for a first attempt, gathered client writes. The driver also got a 64 MB heap and a longer warm-up. | 463 | 213 |

## The cache holds keys, not rows

[Packed rows](packed.md) have since replaced this cache.

| Option | Why not |
|---|---|
| Encoded replies, above the barrier | Fastest, but every rule that hides a row would need a second form, as an invalidation. |
| Decoded rows | The barrier would have two ways in. |
| Stored keys and values, written through by each commit | Chosen. It is a `kv.Reader`, so there is one read path. |

A read runs on the cache alone, and runs again on a snapshot if it touched anything unknown. Mixing the two
in one read would need a snapshot anyway, and opening one is much of the cost.

Gets of random keys rarely hit a cache that holds only what was read. So an owner that has missed four
times is loaded whole, up to 192 KiB, which costs about as much as those misses.

Still 15 to 25% of gets missed, while lists had stopped missing. A busy owner soon outgrows the room of its
run, the name index at the run's end goes first, and then each new record misses once. Now what a loaded owner's
run has no room for is kept as single keys, up to 4 MiB. An owner beyond that misses as before, so a long run
gains less than these, which had 1,000 owners and were about 10 s long. They alternate, on cores that other work shared,
and the later ones also have the client that allocates less.

| At 4,000 turns a second | Before | After |
|---|---|---|
| Share of a node's CPU in reads from a snapshot | 6.0, 6.8, 5.2% | no samples |
| Node µs a turn | 752, 763, 697 | 655, 662, 745 |
| Read p99, ms | 19, 24, 14 | 8, 9, 13 |

A larger run was not tried: each put inserts into it, at a cost that grows with its length.

## The client's cost is waking threads

A quarter of the client's profile is the Go scheduler, mostly `futex`: a burst of replies makes many goroutines
runnable, and each idle thread that is woken for one wakes the next. Three alternating runs of the same client:

| Client's cores | Closed loop, µs a turn | At 4,000 turns a second | Context switches a turn, at 4,000 |
|---|---|---|---|
| 8 | 292, 292, 229 | 367, 390, 400 | 4 |
| 2 | 143, 166, 162 | 205, 247, 239 | 1.5 |

The turns a second were the same. So a comparison depends on how many idle cores its driver has, and nothing
that was tried inside the library comes near that. The runs vary by 15%, so the second to fifth rows are
medians of 11 slices of 0.4 s, interleaved in one process.

| Tried | Closed loop, µs a turn | At 4,000 turns a second | Kept |
|---|---|---|---|
| 14 allocations a call, not 21, on 2 cores | 206, 215, 206 to 178, 178, 211 | 261, 285, 265 to 252, 245, 249 | Yes, though on 8 cores it does not show |
| A pool of calls | 296 to 287 | 382 to 373 | No: a late reply could reach a reused call |
| The caller hands a list's memory back: 15 KB allocated a turn, not 106 | 287 to 275 | 373 to 394 | No: a mistake would show one owner's data as another's |
| Not selecting on the context, to see what that could save | 287 to 280 | 373 to 407 | No |
| Gathering writes for 1 ms once 3 calls are pending, not for 0.3 ms at 16 | 287 to 288 | 373 to 349 | No: it adds 0.8 ms to the median read |
| Woken callers wake each other in turn, to stay on one core | 261, 241 to 229, 297 | 352, 342 to 386, 390 | No: each hand-over still wakes a thread, and switches rose by a fifth |

`host.Elapsed` is 4% of the client. Go's own clock is cheaper but stops during a suspend, so it was left alone.

Both changes that were kept, in `bench/compare` with 1,000 owners, on cores that another benchmark shared: 1,384,
1,116 and 1,027 turns per CPU-second within the latency limit before, and 1,488, 1,210 and 1,105 after. At peak
the noise hides any change: 1,447, 1,254 and 915 before, and 1,417, 1,059 and 1,453 after.

## Gathering, and the scheduler's monitor

`perf` showed two things that Go's profiles hide. A sixth of a node's CPU was the runtime's monitor thread, which any
system call wakes after a lull, and which then polls every 20 µs. And the earlier trials of gathering had let each
connection keep its own time, so the client was still woken three times as often as it needed to be.

Reads only, 5,000 turns a second, 500 owners, three cores on each side, two alternating runs on a busy machine:

| | Client µs a turn | Nodes µs a turn | Read p50, ms |
|---|---|---|---|
| Before | 281, 298 | 233, 247 | 0.3 |
| Socket and clock calls that the scheduler is not told of | 295, 280 | 185, 169 | 0.2 |
| And all connections write together, after 1 ms | 183, 230 | 134, 162 | 2.3 |
| After 2 ms | 158, 216 | 113, 142 | 2.5 |

The linger is 20 µs for each call under way, from 32 calls and up to 1.5 ms. It costs a busy client 1 to 2 ms on
every read, and holds a closed loop of 64 to about two thirds of its earlier rate. The number that matters is CPU.

On a quiet machine with `compare`'s default cores, the standard turn at 5,000 a second, alternating. The later commit
also has the [commit log](raft-log.md), so the nodes' gain is not this work's alone.

| | Turns per CPU-second | Client µs | Nodes µs | Read p50, p99, ms |
|---|---|---|---|---|
| `6724033` | 951, 1,029, 1,009 | 378, 359, 351 | 674, 612, 640 | 1.2; 9.1, 8.4, 6.0 |
| `60488bb` | 1,347, 1,337, 1,407 | 285, 310, 288 | 457, 438, 423 | 2.4; 7.4, 7.7, 7.5 |

| Also tried there, at `8550848` | Client µs | Nodes µs | Why not |
|---|---|---|---|
| As it is | 399, 381, 420 | 522, 467, 542 | |
| The client lingers up to 3 ms | 428, 375, 357 | 520, 442, 500 | Within the noise, for 1.3 ms more |
| And a busy node's loop 4 ms, not 2 | 344, 351, 361 | 433, 417, 422 | Put p99 44 ms, not 28, which erases cannot afford |

The client's fall from 400 µs to 290 between those commits came with taking the session's one lock off a call's path.

## Request ids

Looking for an id that is not there was 6% of a node's CPU. A filter in memory would have to be rebuilt at
every start. Instead a shard keeps the latest not-after time of any random id that it remembers: attempts
share that time, so a request with a later one is new. Storing the id still costs one key a write.

## Pebble's shape

Puts only, 1,000 owners, node µs a put over all three replicas. The runs are 9 s, so they flatter settings
that put compactions off.

| Memtable | Level 0 threshold | Table size | µs |
|---|---|---|---|
| 4 MB | 8 | 2 MB | 350 |
| 32 MB | 2 | 2 MB | 254 |
| 32 MB | 8 | 2 MB | 229 |
| 32 MB | 8 | 16 MB | 192 |
| 64 MB | 8 | 16 MB | 171 |
| 64 MB, values in blob files | 8 | 16 MB | 156 |

A small memtable was meant to keep its skiplist in the processor's cache, and lost. Blob files were left
out: a list would no longer be one scan, and they are one more place for erased bytes.

## What did not help

- **Gathering the client's writes for longer.** 0.3, 1, 2 and 4 ms gave 264, 307, 269 and 275 µs a turn.
- **The first 16 bytes of each key inline in the cache's run**, so that a search follows no pointers. A cached get
  went from 5.1-5.7 µs to 4.2-4.8 and a list stayed at 9. That is 3 µs a turn, for a larger run that each put shifts.
- **More memory.** 4 GB a node instead of 1 GB made no difference on a million records.

## What is left

- **Writes.** See [the commit log](raft-log.md).
- **The client** is flat now, and alone costs about as much as all of Valkey's turn at peak. System calls are 15%, waking
  threads 13%, allocation 9%, and the first touch of a reply that another core has copied 5%.
- **A cached read** costs a node about 9 µs, mostly misses of the processor's cache, in the binary search and the rows.
- **Reads during change** have [their own page](tails.md).
- **The gateway** writes a list in two system calls, since `net/http` buffers 4 KiB. Writing is 16% of the servers' CPU
  with a gateway, and encoding JSON 5%. Neither was changed.

## Side by side

The baseline (`4b87c0c`) and `e8491d5` took turns, each with its own `lethe bench`: 5,000 owners with 200 records, a closed loop
of 256, nodes on 6 cores. Other work shared the machine, and hit the last run.

| | Turns per CPU-second | Turns/s | Read p99, ms |
|---|---|---|---|
| Baseline | 507, 506, 459 | 2,727, 3,473, 2,960 | 35, 27, 29 |
| With the cache | 1,093, 1,146, 987 | 7,067, 7,362, 3,938 | 5.5, 4.5, 17 |

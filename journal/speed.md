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

- **Writes.** A put costs each replica 55 to 60 µs, against a budget of about 12. Most is Pebble: seven
  inserts into the memtable, a lookup of the name that usually finds nothing, and compaction. The Raft log is
  about half of the bytes, and a log of its own has not been tried.
- **The client's wake-ups**, as above.
- **A cached read** costs a node about 9 µs for a list and 5 for a get when its rows are not in the processor's
  cache. It makes 29 or 15 small allocations, a tenth of that time.

## Side by side

The baseline (`4b87c0c`) and `e8491d5` took turns, each with its own `lethe bench`: 5,000 owners with 200 records, a closed loop
of 256, nodes on 6 cores. Other work shared the machine, and hit the last run.

| | Turns per CPU-second | Turns/s | Read p99, ms |
|---|---|---|---|
| Baseline | 507, 506, 459 | 2,727, 3,473, 2,960 | 35, 27, 29 |
| With the cache | 1,093, 1,146, 987 | 7,067, 7,362, 3,938 | 5.5, 4.5, 17 |

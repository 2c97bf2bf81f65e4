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
- **More memory.** 4 GB a node instead of 1 GB made no difference on a million records.

## What is left

- **Writes.** A put costs each replica 55 to 60 µs, against a budget of about 12. Most is Pebble: seven
  inserts into the memtable, a lookup of the name that usually finds nothing, and compaction. The Raft log is
  about half of the bytes, and a log of its own has not been tried.
- **The client.** The same client costs 116 µs a turn on one thread, 175 on two and about 260 on ten. The
  difference is wake-ups, locks and memory that crosses cores. Its profile is flat; a call makes about 20
  allocations, and a list's are 14 KB.

## Side by side

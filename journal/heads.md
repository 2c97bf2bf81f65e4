# Heads: an owner's rows in memory

**Problem.** In the `fleet` shape, 45 to 55% of a node's CPU went to serving reads, and most of that to misses of a cache that held
raw keys. It knew one span of each owner, up to 192 KiB. A list of one namespace stepped over the other namespaces' rows, and then went
through the index with a lookup for each row. A get hashed its name and made two lookups. Each row was decoded and encoded again.

## What to hold

| Option | Result |
|---|---|
| More spans of raw keys | Fewer misses, but a hit still hashes, searches and codes, at about 9 µs. Not built. |
| Replies, above the barrier | Every rule that hides a row would need a second form, as an invalidation. Not built. |
| Decoded rows, as Go values | Five pointers a row for the collector, and each is still encoded. Not built. |
| **Records in wire form in pages, their numbers in one slice, indexes by number** | Chosen, in `86f2966`. The barrier has one `source` interface, on keys or on a head, and both give the same opaque `Row`. |

A head is in package `barrier`, since nothing outside may see its rows. Package `cache` decides who has one, and cannot look inside.

A row is in the run of each prefix of its namespace, as in the index on disk, so a list merges runs only while a migration is open. Each run has
a **floor**, above which it has every row. One number then answers both "is this list complete?" and "does this name have no row?". A flag for
the whole owner was the first idea, but a busy owner's working memories would soon have cost it the certainty about its facts.

Entries still apply on the keys. Their work is counted in keys and bytes, and all replicas must count alike, whatever they have cached.
For them the cache keeps only erase states.

## Misses

| Question | Option | Why |
|---|---|---|
| A commit arrives during a load | Throw the load away, as before | A turn's put follows its reads within a millisecond or two, so a load of 3,000 rows would seldom last. |
| | **Note the writes, and apply them at the end** | Chosen |
| When to load whole | At the first miss | A lone get of a cold owner would read up to 384 rows. |
| | **At the second if it is small; else once the misses have cost as much** | Chosen. The number of revisions bounds the rows but may be far above it, so a larger owner is simply tried, with a limit. |
| One operation of a batch misses | Read all from the store, as before | An owner of 30,000 rows would never hit. |
| | **Keep the others' results** | Chosen. The snapshot is taken under the same hold of the lock. |
| Eviction | A clock with a count of turns | Built first. Its test failed: a stream of owners who come once pushed out those who come every 150 ms. |
| | **A trial in a quarter of the cache, after S3-FIFO** | Chosen. Reads within 20 ms count once, or a turn's nine would pass for nine turns. |

The limits (384 revisions, 64 rows a miss, 256 rows from commits) come from the costs in profiles. They were not tuned by trial.
What `Head.Bytes` counts was 0.96 to 1.07 times what the collector freed, for seven mixes of sizes.

## A hit

`BenchmarkHead` covers the permit, the admission, the read and the reply's bytes, for 1,000 owners drawn by Zipf's law. All figures here are from
eight vCPUs of a 32-vCPU virtual machine (AMD EPYC) that other work shared.

| Step | List of 20, µs | Get, µs | Allocations |
|---|---|---|---|
| `86f2966` | 4.7, 4.8, 5.9 | 1.5, 1.7, 1.8 | 16 and 7 |
| Scratch memory from a pool, and no range loops, in `b47e25c` | 4.1, 4.3, 4.8 | 1.3, 1.3 | 7 and 3 |
| Touching a list's rows first, so that the processor fetches them together | 3.3, 4.3, 4.5; with uniform owners 6.4, 9.2, 10.5 against 6.1, 7.1, 8.4 | | Not kept |

**A list misses the goal of 3 µs.** What is left is spread out: two copies of 9 KB, the first touch of each row, and about 100 ns a row for
opening, judging and matching it. A reply could point into the head and save one copy, but then no row could be wiped or moved while a reply waits.

## On a cluster

`574ed5a` and the same with `86f2966` and `b47e25c` took turns in `compare`, for 4 to 10 s each. Three nodes had three cores and 1,500 turns a second,
which nearly saturated the old binary, so its tails overstate the gain. `cold` had five cores, 4,000 owners and 500 turns a second.

| Shape | Servers' µs a turn, before | After | Read p99, ms, before | After |
|---|---|---|---|---|
| `fleet`, 2,000 owners | 2,026, 1,918, 1,972 | 1,497, 1,542, 1,620 | 283, 58, 34 | 2.2, 2.1, 2.7 |
| `fleet`, 300 owners | 2,103, 1,877, 1,898 | 1,461, 1,481, 1,415 | 90, 12, 15 | 3.0, 3.1, 1.5 |
| `batch`, 300 owners | 1,753 | 1,554 | 284 | 7.1 |
| `single`, 300 owners | 2,075 | 1,362 | 159 | 5.4 |
| `cold` | 4,760, 6,297 | 4,975, 5,138 | 24, 12 | 16, 10 |

In two profiles of `fleet`, serving reads fell from 55 and 58% of a node's CPU to 10 and 22%. A hit there costs about twice what it does in the
benchmark above, or more, mostly for the first touch of each row. `cold` took 8.5 and 8.2 disk reads a turn before, and 8.6 and 7.3 after: heads
neither slow it nor cure it.

With 128 callers loading the data, the load was often refused as `overloaded`: in `cold` with both binaries, and at 300 owners in two runs of four with
the new one and in none with the old. The loads that ended took about as long with either. The `fleet` and `cold` rows had 12 callers load, and none of those failed.

## The next step: heads and pages on disk

- **The seam is `source`.** A layout of heads and pages is a third implementation of its five methods. `Judge`, names, walks and the shard's reads do not change.
- **A head already reads through to what lies behind it.** Below a run's floor it calls `keys{}`. That call becomes one to the pages, and a
  floor is then where the namespace's newest sealed page begins.
- **A stored head is `held`, `pages` and the floors**, none of which has a pointer. Runs and names are rebuilt from them, as `Load` does.
  The hash of names has a seed for each process, so a stored directory needs the keyed hash. `heldRow` leaves out a row's expiry bucket, which that layout does not have.
- **`Follow` is the fold** of a tail into a head, and a `Fill`'s replay is a tail over a head from an earlier index. Both take key writes today, and would take rows.
- **Still to build:** the writing half of the interface (`link`, `unlink`, `setValue` and `schedule` in `barrier/write.go`), a count of an entry's work
  in rows and not in keys, and sweeps, quarantine and embeddings, which scan keys. An edit needs a source that leaves out no dead row.

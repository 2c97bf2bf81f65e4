# Digests at a rate in bytes

**Problem.** Every written shard was hashed hourly, through the kernel's cache. A node of 60 GB would read 1.4 TB a day, and one of 380 GB 9 TB.
That is more than twice what its callers read, and it drove their rows out of memory. Those figures are extrapolated from 3 to 5 CPU-seconds a GB.

## The rate

| Option | Verdict |
|---|---|
| Each replica reads at 2 MB a second | No. A shard of 4 GiB would hold its snapshot for 36 minutes, and with it a purge. |
| A budget on each node, and a replica skips what it cannot afford | No. The three replicas would skip different turns, and so compare nothing. |
| **The leader stretches the period by the size of its own store** | Chosen. It needs no message. Placement keeps stores alike, so each node then hashes 7.2 GB an hour on average. |

| Store | Read a day, before | After | A divergence is found after, before | After |
|---|---|---|---|---|
| 7 GB or less | Up to 170 GB | The same | 0.5 hours on average, and 1.5 at most | The same |
| 60 GB | 1.4 TB | 173 GB | The same | 5.6 and 16 |
| 380 GB | 9 TB | 173 GB | The same | 35 and 105 |

These follow from the rule, and were not run. A skipped turn or a restart adds a gap. A large node among small ones hashes more than its share, since the others lead most of its shards.

The first draft drew a gap when the replica first led. The store's size is not known by then, so each restart would have hashed everything within the hour.

## The kernel's cache

A digest now asks for each value without waiting. If the kernel lacks it, the digest reads it, and then advises the kernel to drop just those pages. It prefetches nothing.
In `TestAScrubLeavesTheKernelsCacheAsItWas`, a pass over 16 MiB left all of the 4 MiB that had been cached, and added none.

Direct reads, in windows that grow, have since taken the place of that advice. Pebble's keys still go through the cache, and so do backups and copies.

## A sum in place of a stream

A digest merged each owner's tiers in order, copied every row twice, and took SHA-256 of that. Each value was a read of its own, and a follower has up to 24 links of a row or two.
From store floor 7 it adds up an XXH64 of each row. A sum has no order, so it reads the values of 1,024 owners as they lie on the disk. It guards against accidents, and nodes that lie are outside the fault model.

| In `day`, one run each | One node's profile: CPU-s in digests, in 15 s | The shape's figure, µs a turn |
|---|---|---|
| Before (`e0743086`) | 0.75 | 77 |
| The sum, with direct reads of just the wanted stretches | 0.15 | 54 |
| The sum, with windows that grow (`9718e576`) | 0.47 | 71 |
| And their buffers used again (`b4e86d8d`) | 0.28 | 34 |

The second row's reader was dropped, since the windows also serve the digests of floor 6. Both columns are noisy: digests come at random, and the shape's figure is the difference of two stretches with a restart between them.
A third of what is left goes to keys, mostly to opening each run of remembered outcomes. That is a fixed cost for each shard, and was not cut.

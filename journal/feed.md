# The feed of erases

## The problem

A platform copies memories into warehouses and indexes. Nothing told those of an erase, and a restored cluster answered every old receipt with `not_found`.
The promise to keep: a follower that goes on from its cursor sees every acknowledged erase, or gets an error.

## Where the entries lie

| Option | Why not |
|---|---|
| In the control group | Its load would grow with requests, and an erase would need two groups. |
| Under the owner, beside the evidence | A poll would pass over every owner. |
| By a bucket of time, then by place, like the expiry index | It splits for free. But a page must sort a whole bucket, and small buckets give a snapshot one span for each. |
| **Under the shard, by time** | Chosen. A poll is one seek, and snapshots and moves carry it with no new code. |

My first guess was that the last option must divide its entries at a split, which is unbounded work in one log entry. It need not: a follower asks every shard, so it does not matter
which one has an entry. The parent keeps them all. A restore gives a part's whole ledger to the shard that has the part's first place.

## The cursor

Each log entry has a later time than the one before, also across a split and a restore. So a shard's ledger is final up to its logged time, and the feed can go by time, with place and epoch to break ties.
A vector of positions, one for each shard, would let the feed pass a dead shard. It would also be kilobytes long, and mean nothing after a restore. So one dead shard stops the feed.

The cursor is the last erase shown. That one choice answers three questions:

- *Is it too old?* Only if a shard has dropped a later entry. A quiet cluster expires no cursor.
- *Is it this cluster's?* Only if the evidence of that erase is here, which is kept for good. I began with cluster ids and restore times in the cursor. That took a rehearsal's cursor for the original's.
- *Can a restored cluster erase at an earlier time?* No, if the feed shows only erases whose evidence is at the target, since a restore begins after all evidence. So a page waits as a receipt does, in the same code.
  That code asked the loop's state, which can be one job behind what a read has seen. It now waits for the loop.

## Idle shards

An idle shard's logged time is old. It could vouch for the present without logging it, but the next leader's clock may be behind. It could log the time at each poll, but then a follower keeps every group awake.
So a page first only reads. If it finds an erase, it asks again of the shards that are behind that one, and only those log an entry.

The first round asks each shard for twice its share of the limit, plus eight. With 1,024 shards and a backlog of 102,400, a page of 1,000 so moves under 12,000 entries, where the full limit would move them all.

## Figures

Three nodes and the Go client shared six cores of an AMD EPYC virtual machine. Times of calls are medians of 21.

| Shards | A poll that finds nothing | A page with one erase, all other shards idle | A backlog of 50,000, by pages of 1,000 (one run) |
|---|---|---|---|
| 12 | 0.9 ms | 3.1 ms | 0.3 s |
| 256 | 6.6 ms | 35 ms | 1.7 s |
| 1,024 | 27 ms | 132 ms | 3.4 s |

A waiting follower asks at most a thousand shards a second. One question for each node would be cheaper, and would need a route that the session lacks. These figures did not call for it.

A put runs none of this code. An erase writes one more key. In three alternating pairs of 60,000 key erases, the three nodes took 199, 178 and 133 µs of CPU for each without the entry, and 207, 187 and 150 with it.

## No hash of the scope

A follower could compare a hash of the erased name with those of its copies. That misses a memory that went with its source, and one that a re-key has renamed, and it lets whoever reads the feed test guesses at names.
So an entry says only how wide the erase was, and the follower asks which of that owner's revisions are live. That costs a scan of the owner, and is right in every case.

## What failed

A lost cursor first got `conflict`. The simulator's follower then met that code in 2 of 300 seeds, because a rollback had evicted its version. A real one would have checked all its copies for nothing. So there is `cursor_lost`.

Receipts were sealed under each cluster's own key, which a restore loses. A seal without a key would have changed every cluster's receipts. From store floor 5 they are sealed under the key of the places,
which is the same key until a restore, and outlasts it.

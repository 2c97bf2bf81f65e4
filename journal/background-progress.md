# Background work must finish

A black-box check ran nodes of 64 MB on too few cores, with a purge period of 30 s. It found no wrong answer, but moves,
rollbacks and receipts missed their limits. There were three causes.

## The log was trimmed past a copy

One newcomer installed 11 snapshots in three minutes. The leader guessed how long an install takes, as four times the transfer, and
let its log grow 8 or 32 times meanwhile. A purge waited for that for only a sixteenth of its period, and a follower's
logged confirmation trimmed the leader's log without waiting at all.

| Option | Outcome |
|---|---|
| Longer guesses and more slack | Not built. Any constant loses to a slower copy. |
| The pass leaves that shard out | Not built. The shard's next chance would come a third of a period later, past its deadline. |
| The leader ignores a confirmation's trim | Not built. It could then send erased bytes back to a node that has confirmed, and returns with an old disk. |
| **The leader keeps what each receiver lacks** | Chosen. The pass waits, and confirmations are logged later. Only a receiver's silence ends that early. |

A pass waits only for copies that began before it, so a string of moves cannot starve it. The price is that the log has no bound
in bytes while a live receiver installs. A new leader may still have to send a second snapshot.

## Rests were measured in queueing

A re-key sent 64 rows and rested for twice the commit's latency. With commits of 200 ms that is about 100 rows a second, whatever the pace.

| Option | Outcome |
|---|---|
| Rest by the batch's own work only | Not enough: with no rest at all, 64 rows for each 200 ms is 320 a second. It would also change ordinary load. |
| Several batches in the log | Not built. A batch names the cursor that it starts from, and a node often leads only one shard with work left. |
| **Short rests and larger batches, once commits are slow** | Chosen. Up to a latency of 10 ms nothing changes. Beyond 20 ms a batch grows, at most eightfold, until evaluating it is an eighth of that latency. |
| A sixteenth, by the time of the last batch alone | Tried first. Short of cores, 64 rows took from 0.6 to 120 ms, batches seldom grew, and a rollback still missed its limit. The estimate now at most doubles with each batch. |

## The collector had no room

Heap profiles of those nodes showed 24 MB live on average, under a goal of 29 MB. About 4.7 MB was spare buffers of the commit log, of pending writes
and of Raft messages, each as large as its largest burst. State hashes made 16% of all garbage by growing a new buffer for each chunk.
Large buffers are now kept only while they are used, and chunks share one. That was not enough: collections for each GB allocated fell only from 212 to 186,
as queued frames took the room. Of Go's limit of 46 MB, about 14 MB went to stacks, metadata and half-empty spans. The smallest nodes now get up to a sixth of their memory
more for the heap, which was set aside for the binary's pages. The limit is then 56 MB of 64.
In one run of each, side by side, marking and sweeping fell from 23% to 12% of the nodes' CPU, and their anonymous memory rose from 25–41 MB to 46–51 MB.

## When sweeps run in store version 7

| Work | When |
|---|---|
| Erased rows | At once. With 8 namespace erases of one owner waiting, a further one deletes its own first 64 rows, and twice as many for every 4 more waiting, up to 512. |
| Expired rows that do not lapse | At the end of their bucket, which is about a thousandth of the lifetime wide: at least 4 s, 64 s for a day, at most 1,024 s |
| A run of dead rows | When a read has stepped over 64 dead rows. It deletes that owner's dead rows from there down, without waiting for their turn. The leader also remembers the widest run of dead or deleted rows that a read crossed, for up to four namespaces of an owner, and later reads seek over those. |
| Review of every row | After a change of policy, and when a migration activates or is rolled back while policies are in force. It deletes what ended policies hid and files the rest under their new deadlines. |
| Keyed rows, which it packs | Once, after the store floor has risen to 3 |
| Large values and embeddings that have keys, which it moves into annexes | Once, after the store floor has risen to 7 |
| Request ids | 12 to 24 minutes after the write |

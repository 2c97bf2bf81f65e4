# Snapshots as files

**Problem.** A snapshot went as mail, one chunk of 256 KiB at a time, read on the sender's loop. The receiver saved each chunk in the commit log and in Pebble,
read it back on its loop, logged each row into a tail, and later wrote that to a segment. In the spiral, a node with half a core took 9 MB a second, and its tails were
full meanwhile, so its other shards applied one entry a second and needed snapshots in turn. Each change of leader began a copy anew.

## The roofline

For 400 MiB of 400-byte values, which are 547 MB with their names and slots:

| Limit | Measured by | Gives, in MB of values a second |
|---|---|---|
| The disk, in synced writes of 1 MiB | `dd oflag=dsync`, twice on a busy machine: 995 and 381 MB/s | 290 to 760 |
| The kernel's work at the receiver, on half a core | 0.43 s of system calls in a profile | About 490 |
| Our own work, both ends on one core | `BenchmarkTravel`, on a store in memory: 1,150 MB/s | About 880 |

## Options

| Option | Verdict |
|---|---|
| Send segment files whole | A segment mixes all of a node's shards, and holds garbage. Not built. |
| Send an owner's values whole, dead rows too, and have the receiver confirm its purge anew | A `purged` receipt would have to turn back. Not built. |
| Send rows, and fold them at the receiver off the loop | Each row costs hashes and postings again, and a huge owner's index is rewritten with each block. Not built. |
| **Send values as stored, each tier less its own dead rows** | No tier is merged. A clean page costs one scan of its slots. A page that loses rows brings the changes to its postings, which the index already takes as toggles. |
| Load keys through batches | Embeddings can be most of a shard. They would fill the commit log and the memtables, which holds up all shards' writes. Not built. |
| **Ingest keys as tables** | They are written twice, as segments and as tables. In return there is one way to stage, and a crash after the switch just loads again. |
| The leader pushes | Order, rate and memory are the receiver's affair, across all its leaders. Not built. |
| **The receiver fetches**, and names where to go on | The sender keeps no window, a repeat is harmless, and an offer that waits holds nothing open. |
| After a change of leader, the receiver makes up Raft's message itself | Sound in plain Raft, but not if the sender is later declared lost with entries that no other has. So the new leader checks the copy against its log. |

## Results

`TestASnapshotIsQuickOnHalfACore`, alternately, on three cores of a busy machine. It includes the wait for the first offer.

| | MB a second | The receiver's CPU-seconds |
|---|---|---|
| Rows, version 4 | 17, 14, 13 | 11.6, 14.4, 16.0 |
| Rows, now | 137, 148, 160 | 1.1, 1.2, 1.1 |
| Embeddings, version 4 | 25, 26, 20; 59 and 24 in earlier runs | 7.7, 7.4, 9.6 |
| Embeddings, now | 122, 89, 86 | 1.5, 2.0, 2.2 |
| Rows, now, on all three cores; one run | 190 | 1.2 |

The old form ran faster here than in the spiral, where the node had other work. The spiral itself passed once with no failed call and no snapshot, since the longer log
had come by then. So it says nothing of this design.

Two small steps came after the first version, whose two cases ran at 73 and 86. The runs differ too much to give either a firm figure.

| Step | Seen |
|---|---|
| Blocks of 896 KiB, since a connection copies a reply again once it passes 1 MiB | Rows: 1.3 and 1.35 CPU-seconds; 1.5 in a profiled run before |
| Tables are written in pieces of 256 KiB, and without value blocks | Writes of 4 KiB had been 23% of the profile. Embeddings went from 67, 67 and 89 to 122, 89 and 86. |

**What is left.** Rows are at about a third of the kernel's limit. In the profile, about a third of the receiver's time went to a new buffer for each reply: clearing it, collecting it
and returning its pages. A call that reads into the caller's buffer would save that. With more cores, one block in flight and a sync for each stream's write are the
likely limit; that was not measured. Embeddings would gain most from being written once.

## What the other shards feel

`TestSnapshotsOnHalfACoreFailNoCallAndKeepWithinMemory`: four nodes and 12 shards on one busy machine and one disk. One node has half a core and `--memory-mb 256`.
It returns to its 9 shards, and later gets 3 more from a drain while it leads others. 64 owners in all shards each put and get, about 1,100 times a second together.

| Data | Cores | p99 of a put with a get, ms: away | While it returns | Back | While it is given shards | Its peak, MB |
|---|---|---|---|---|---|---|
| 900 MiB of rows | 10 | 11 | **642**, for 14.9 s | 9 | 66 | 103 |
| 900 MiB with embeddings | 10 | 11 | 7, for 11.5 s | 6 | 41 | 95 |
| 700 MiB of rows | 3 | 12 | 14, for 6.2 s | 16 | 65 | 101 |
| 900 MiB of rows | 3 | 17 | 29, for 9.8 s | 11 | 48 | 103 |
| 900 MiB of rows | 3 | 16 | 57, for 7.0 s | 11 | 41 | 98 |

No call failed. The 642 ms came once, and that run's logs were not kept, so its cause is unknown. Other clusters were writing to the same disk then.
The figures for moves include their changes of leader, and the copies that the other nodes take.

## Purges beside a slow copy

A pass is of a whole node. Once followers kept the log for a copy, and a former leader kept its files open, one slow copy held up all shards of all its members, where
version 4 held up only the leader's node. `TestASlowCopyHoldsUpNoFollowersPurge` missed `--purge-within` both ways.

| Option | Verdict |
|---|---|
| No pass waits for a copy | A copy that takes longer than a third of the period would never end. Not built. |
| Only the leader's pass waits | A pass's last steps can last an eighth of the period, and all through them a change of leader would end a copy. Not built. |
| **The others wait for a sixteenth of the period** | That is 90 minutes by default. With the other shares of a pass, it stays within the period. |

## What went wrong

- The simulator and all tests in memory passed, and the first real node died in its first install. Pebble compares file systems with `==` as it links a table, and ours held a function.
  The test of `Ingest` now opens its store as a node does.
- The drill's relays carried only mail, so no copy ever came there.
- Each copy was allowed all of the disk's room, and two could each get half and never end. A tight disk now fetches one at a time.
- Pebble without its log queues ingested tables behind a memtable, where they are not durable. `Ingest` flushes before it returns.
- The bound on the log that is kept for a receiver began only at the switch. A copy of one block a second made both healthy voters keep 286 MB for a shard of 7 MB.
  The receiver now reports its bytes, and the members give up a copy that their log outruns.

## Not done

A copy does not outlive its sender's process, or its receiver's. Another replica has other pages, so it could go on only from an owner's start, and would need a state of the same index.

## The rules in store version 7

| Event | Result |
|---|---|
| Another replica becomes the leader | The copy goes on, from its first sender. All members keep the entries that follow it. |
| A [purge](../docs/reference/purge.md#limits) has waited for it for a sixteenth of `--purge-within`, on a node that does not lead the shard | That node stops keeping the entries, and stops sending. If it was the sender or comes to lead, the copy begins anew. |
| Its sender restarts, or no block comes for 5 s | The replica removes what it has written, and fetches a new copy. |
| The receiver crashes before the switch | It has its old state. The first [census](../docs/internals/rows.md#freeing-space) removes the copy. |
| It crashes after the switch | Its next start does the load again. |
| The log grows by 64 MiB more than twice what has been fetched, or than a quarter of what the disk can spare | The members stop keeping it, and the leader has the copy begin anew. |
| The replica catches up from a log after all | It drops the copy. |

After the switch the leader keeps every entry that the receiver lacks until that has caught up, so a slow copy is not made twice. It stops only if the receiver falls back by
another 64 MiB, or is silent or has a stalled disk for 30 s, or as few as 5 s under a short `--purge-within`.

| What | Bound |
|---|---|
| A block | A 128th of the [owners' share](../docs/internals/disk.md#memory) of memory, at most 896 KiB, and one more value. On a slow link, a quarter of that. |
| Copies that a node sends at once | 4, and 4 more for groups that can commit nothing |
| Memory | About 12 blocks for each copy that it fetches, and 3 for each that it sends. Its cache does without them. A very large owner adds its tail and its table of pages. |
| The receiver's disk | What is staged must fit once more in what it can [spare](../docs/internals/disk.md#a-full-disk), or, for a replica that has rows, in half of the free space. With under 2 GiB of that, it fetches one copy at a time. If the first runs out of room, the others are dropped and wait for it. |
| The sender's disk | It keeps the segments and tables that the copy is read from, until that is whole or has stood still for 10 s. |

### Measured on half a core

A node with half a core returns to a shard with 400 MiB of values and embeddings, beside a light load. The time runs from its first answer to the end of the install.
Three nodes shared three cores of an AMD EPYC virtual machine and a busy disk. The two versions ran alternately.

| The shard has | MB a second, in three runs | With store version 4 |
|---|---|---|
| Values of 400 B | 137, 148, 160 | 17, 14, 13 |
| The same, each with an embedding of 768 dimensions | 122, 89, 86 | 25, 26, 20 |

Such a node, with `--memory-mb 256`, also took its 9 shards of a store of 700 or 900 MiB as it returned, and then 3 more while it led other shards. No call failed, and it used at most 103 MB.
Beside the moves, the p99 of a put with a get rose from about 10 ms to between 40 and 66. During the return it was 7 to 57 ms in four runs, and 642 ms in a fifth.

### Below store floor 5

An older cluster can go back to its binary until [its floor has risen to 5](../docs/operate/upgrading.md#from-store-floor-1-to-6). So the earlier form is used until then, and for a node that has yet to hear of that floor.
The leader sends the shard's [logical state](../docs/internals/rows.md#what-replicas-share) as mail, in chunks of 256 KiB. The replica stages them among its keys, and after the
switch unpacks them into its tails, on its loop. Such a copy begins anew at each change of leader. The code is in `internal/node/legacy_chunks.go`.

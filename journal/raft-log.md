# A commit log of our own

**Problem.** A put cost each replica 60 to 70 µs, against a budget of about 12. The Raft log lay in Pebble, and was about half of
the bytes written. The guess was that taking it out would be the large gain. It gave about a tenth.

| Option | Verdict |
|---|---|
| Entries as keys in Pebble, with Pebble's own log (`b10077a`) | Each entry is written twice or more, and every sync first waits for inserts into the memtable. |
| A Raft log of its own, and state that is replayed by applying entries again | Not built. It saves logging the state, about 800 bytes a put, which at the 0.4 to 0.9 µs a KB measured below is under 1 µs. But state would no longer be durable in order with votes, and trims, snapshots and splits all rely on that. |
| One log of all commits, with entries read from it in place | Chosen. `kv.Store` keeps its contract, so the core and the simulator did not change. |
| The same with a memtable of our own, ingested as tables | Not built. It could save most of the 7 µs of inserts, but snapshots and scans would need a second ordered, versioned structure. |

## Measured

Puts only by `lethe bench`, 2,000 owners, a closed loop of 1,024 for 16 s, three nodes on 6 cores. The builds took turns,
on a machine so busy that runs of one build differ by up to 19%.

| Step | Commit | µs a put, for each replica |
|---|---|---|
| The log in Pebble | `b10077a` | 60.8, 72.3, 69.3 |
| The commit log | `33c3609` | 60.1, 59.6, 62.8 |
| A filter for missing names; tables written 256 KiB at a time | `88986e1` | 48.0, 41.8, 43.9 |
| Proposals given to Raft together | `86b88e1` | 42.8, 44.2, 44.9 |

The last step is lost in the noise here. It was kept because it takes the loop's work on peers' mail and requests from 3.1 to 1.0 µs a put in single profiles.

On an idle machine, `compare --case puts --owners 2000 --records 100 --duration 20s`, alternating. The later commit also
has the client's changes of that day.

| | Puts per CPU-second | Puts a second |
|---|---|---|
| `b10077a` | 3,088, 3,882, 3,827 | 16,807, 22,461, 22,039 |
| `92c7c0d` | 6,115, 6,492, 6,240 | 38,347, 41,008, 39,272 |

The one-second probes before those runs reached 7,600 to 10,400 a CPU-second, because they end before compaction begins.

What is left of about 45 µs: flushes and compaction 11, applying 6, inserts into the memtable 7, the commit with its indexes 3,
reading old log files for live entries 1.5, syncs 1.5, and the rest in Raft, the network and the collector. The goal of several times less was missed.

## Files

CPU for one write and `fdatasync`, on ext4, in µs. One run each.

| | 12 KiB | 256 KiB |
|---|---|---|
| Appended | 127 | 233 |
| Into space from `fallocate` | 138 | 207 |
| Over an old file | 104 | 96 |
| `O_DIRECT`, appended | 123 | 161 |
| `O_DIRECT`, over an old file | 44 | 126 |

Writing over old files is the cheapest, but leaves erased bytes in their tails, so files are never used again. They now get [zeros ahead of their frames](commits.md).

A quiet group keeps its entries for ever, and would pin every file. Writing them to the log's head again would make a
restart read several times all live entries. They go into Pebble instead, which bounds the log at about 16 files.

## What did not help

- **Compression.** None, Snappy and MinLZ gave 47.8, 44.7 and 48.8 µs. Row blocks in place of columns gave 45.1, and huge pages 47.4. These are single runs.
- **The shape of the tree.** A store alone took 1.6 million puts. As it is, that cost 20.9 µs and 2,249 bytes of tables a put. A base level of
  256 MB gave 20.2 and 2,076, but a third more sublevels in level 0; 1 GB gave 21.9 and 2,268; a 64 MB memtable 19.9 and 1,801; blob files 21.9 and 1,904.
  The cost follows the number of keys more than their bytes.

## The commit log in store version 7

Only the keys of a [snapshot](../docs/internals/snapshots.md) take another way. They are written as tables, named `ingest-*` until Pebble has them.

The core appends, drops and reads Raft entries by group and index, through `kv.LogWriter` and `kv.LogReader`. They commit with
the rest of their batch, but snapshots do not cover them.

Raft entries stay in the commit log, where an index in memory finds them. Those of a busy group are trimmed there, so
they are written once. The live entries of old files move into Pebble, and such a file is deleted after the next flush. [Reboots](reboots.md) says how many files stay.
No file is used again.

A sync that lengthens a file must also write where its blocks lie. So the newest file has up to 512 KiB of zeros after its last frame, for the next
frames to be written over. On Linux such a frame is one asynchronous, direct write to a descriptor opened with `O_DSYNC`, so no thread blocks for it. A frame that lengthens the file
is written and then synced on a thread, and adds zeros only if no frame of over 64 KiB has come lately. It also bypasses the kernel's cache, unless it is over 4 MiB or the file system declines.

What a start does with damage:

| Found | Result |
|---|---|
| The last frame is torn or cut short, or the newest file is gone | It was never synced, or the disk is an old copy. The store opens without it. The node's [witness](../docs/operate/operations.md#restarts) may know better. |
| A sound frame lies anywhere after a bad one | The store is corrupt, since a frame is begun only once the one before is durable. See [Operations](../docs/operate/operations.md). |
| A file that is needed is missing, or the log does not reach the mark | The same |
| The tables count fewer snapshots than the log, which counts each once its tables are durable | The same. A damaged manifest has dropped keys that no replay brings back. |
| The manifest's first record is bad | The same. It was synced before the manifest came into use. |
| Any record of the manifest is bad, below store floor 6, and the cluster has ever had a second node | The same. Older binaries did not count snapshots, so a torn last record cannot be told from a lost one. A manifest that was cut exactly between two records has no bad one, and passes below that floor. |
| An entry, or a value in a segment, fails its checksum when it is read | The same, at once |

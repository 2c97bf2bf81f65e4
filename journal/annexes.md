# Large values and embeddings: annexes

**Problem.** A value above 8 KiB, and every embedding, had a key in Pebble. A put of 127 KB took 25 ms of CPU on three nodes, most of it Snappy in
flushes and compactions, and each replica wrote it 5.8 times. Embeddings lay between their owners' small keys, so a purge after puts *without* any
embedding rewrote half of such a store.

**Roofline.** A replica must write a value once, to its Raft log. A store that also frees space by owner writes it twice.

## Options

| Option | Verdict |
|---|---|
| Leave them in their rows | A trial took 4.9 ms. But every scan, touch and re-key would carry each body, and each write-back would rewrite its owner's head. |
| One extent for each body, in a table under the owner's root | The first design. An owner's 300 embeddings, put one by one, would be 300 reads for a search. A large table needs tiers of its own, and the extents their own ways through snapshots, moves and purges. Not built. |
| Hide the change below the keys: the store moves `v` and `w` keys when it likes | State hashes would stay as they are. But the move races with each shard's batches, and a replica that replays old entries would have bodies that its snapshot's spans lack. Not built. |
| **A second and third place beside each owner, whose rows are the bodies** | Chosen. Tails, the log, pages, snapshots, the census and purges work as they are. The shard's fence selects it, and logged sweeps convert. |
| Bodies that lapse, without expiry keys | A touch or a renewal would have to copy the body to change its deadline. Sweeps still delete them. |
| Compress large values at write-back | For 127 KB of prose on each replica, Zstandard took 1.66 ms and left 38%, and S2 took 0.63 ms and left 55%. That is 5 or 1.9 ms more for a put. Not built, so these values take about twice the room that they took in Pebble. The advice on disk space always counted them uncompressed. |
| Have the tails' log point into the Raft entry | It would save one of three copies. But the commit log could then shed no file without following those pointers, and a mistake loses saved data. Left for later. |

## What each change gains

Three nodes shared three cores of a busy virtual machine. The values were 20 to 400 KB of prose, 95 a second.

| | CPU for a put, ms | Written over its size, each replica |
|---|---|---|
| Before | 25.0 | 5.8 |
| No zeros after long frames | 22.0, which is noise | 5.2 |
| And annexes | 4.7 | 3.0 |

On a quieter machine, old and new took turns three times, for 25 s after a warm-up of 22. A put took 16.3, 18.5 and 18.9 ms before, and 7.8, 5.4 and 5.9 after.
It was written 5.5 to 5.7 times before, and 3.0 to 3.2 after. A window of 12 s just after the tails had first filled had 3.4 to 3.6, against 3.9 to 4.1.

| One node, 488,000 rows with 384 dimensions | Before | After |
|---|---|---|
| MB written by the load | 6,384 | 3,029 |
| MB written by a purge after puts without embeddings | 816 | 11, with [wipes](wipes.md) |
| µs for a search of 300 embeddings without an index (`BenchmarkStoredEmbeddings`) | 581 | 641 |
| µs for a get with its embedding | 27 | 29 |

## What it costs

- Bodies wait in tails, so a node that takes large values fills that budget: its peak was 366 MiB of 1,024, where it had been 155.
- A node keeps back a quarter of its segments, which now include the bodies. One test's "nearly full" disk became a disk below its floor.
- Bodies grow as they leave Pebble. Very repetitive values took three disks of 400 MB from an eighth full to refusing puts, while the status showed no conversion.
  It now shows, and leaves puts half as much as the node keeps back. Room is measured each second, so disks of 500 MB, with kills meanwhile, still came close to full.
- An annex's head has 37 bytes for each page, and a read of one body needs all of it. At 100,000 embeddings of 1,536 dimensions that is 1.2 MB.

The zeros that remain are those ahead of short frames. They double the log's bytes, and spare each sync a write of the file's length.

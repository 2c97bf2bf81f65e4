# A purge wipes dead values in place

**Problem.** One dead byte condemned its segment to be copied. A node has about 512 segments, and a pass meets hundreds of erases, so each purge rewrote a large part of the store, two or three times a day.

**Roofline.** The owners that have lost a row must be written anew: a head and a page for each. The dead values must be overwritten.

## Options

| Option | Verdict |
|---|---|
| Small segments | An owner's erase still hits many. |
| Find the dead extents as the complement of the live ones | It stores nothing, but reads every head at every purge. |
| Keep the notes in memory | The first purge after each release would copy the store. |
| One key for each write-back's notes | They could go only at a purge, so they would grow with the writes. |
| **One key for each segment that a write-back leaves** | Chosen. They go with their segment, so they are bounded as garbage is. |
| Wipe in a job of write-back | It needs a sync first, and would hold up the tails. It runs beside the removal of segments, which has the same two conditions. |

A wrong extent would destroy live rows on all replicas at once. So a wipe needs two proofs, and without either the segment is emptied as before:

1. The bytes that the roots lead to, the noted ones and those wiped before add up to the segment's size, and no two notes overlap.
2. Each noted extent passes its checksum, which covers its position. So it is exactly one value.

What they cannot see is a note of a live value in place of a dead one of just that size. The model tests see it: they balance each job's dropped values against its roots.
A kill during a wipe leaves values that fail the second proof, which costs one segment's copy. So does garbage without notes: from below floor 7, of a shard that has left, or of a job that a crash cut short.

A wipe waits only for the snapshots that were open at its census. Had it waited, like a removal, for all that have seen a root leave the segment, overlapping snapshots could have held it for ever.
Notes are deleted before their segment is, since a start gives the highest numbers out again.

## Figures

One node, with 8,000 owners and 1,160 MB of segments. Each figure is all that a restarted node wrote until its purge ended.

| MB written by a purge | Before | After |
|---|---|---|
| With nothing dead | 47 | 13 |
| After a key erase for one owner in 600 | 237 | 15 |
| While 8 hours' working memories of a quarter of the owners live | 223 | 42 |
| After those have expired | 175 | 13 |

**Steady expiry costs more than that.** Where every owner has 24 working memories, of which some have always just lapsed, the three nodes of a store of 548 MB wrote 77 to 117 MB each.
Before, they wrote 211 to 246. That includes Pebble's 23 MB of tables, which follow the rate of writes and not the data. The package alone, with 1,000 owners and a purge after each third of a lifetime, gave:

| Working memories for each owner | Share of the segments written, on a leader | On a follower |
|---|---|---|
| 8 | 3.7% | 0.3% |
| 24 | 13.5% | 0.3% |
| 60 | 34% | 29% |

Nearly all of that is the rewriting of recent values and heads that have a lapsed row, and not the wipes. Past 16 KiB of recent changes, or 32 KiB of links, working memories are folded into the head.
A tier of their own for them would be the next step. Merely letting the recent value grow would cost each write-back of every owner whose rows all have a lifetime. [The tier came later](links-apart.md).

A wipe frees only whole blocks, and the census still counts it as garbage. So a store now stays up to a twelfth larger after a purge, and a disk that cannot spare that has no wipes.

## The rules in store version 7

Each kind of value has segments of its own, and so have pages of rows that lapse. So most segments die whole or stay full. A segment
takes 16 MiB, or a 512th of the node's data if that is more.

After each twenty-fourth of the data has been appended, or 512 MiB, a **census** adds up what the roots say of each segment. It retires those that are empty. It then chooses the emptiest
of the others, until garbage is a twelfth of the live bytes, and their owners are written back. A disk with 4 GiB to spare allows a quarter more, within an eighth of that room. No count is stored, so deleting a shard's roots frees its rows.

One such **move** appends at most a sixteenth of the data and a quarter of the free space, but always empties one segment. Another census follows if needed.

From store floor 7, each write-back notes the values that it drops, and a [purge](../docs/reference/purge.md#how-it-works) **wipes** just those: it writes zeros, or punches a hole.
The segment's live, noted and wiped bytes must add up to its size, and each noted value must pass its checksum. Otherwise a move empties it,
as it does if that is cheaper, half of it is dead, or the disk cannot spare a twelfth of the data.

A pass owes only what was dead when it began. It judges lapses by the logged times of its first job, and goes through an owner's changes once, so no writer can hold it.

A census leaves alone the segments of a snapshot that is still arriving.

A retired segment is removed, and a dead value wiped, once the commits that left it are synced and no [reader](packed.md#commits-and-readers) keeps it.

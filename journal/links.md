# Working memories are written once

**Problem.** A cold turn whose put does not wait wrote 36 KB on three nodes. Half of that was the recent value: each replica read and wrote about 10 KB
to add a row or two, and then moved the garbage. Followers never read that value otherwise.

**Roofline.** About 11 KB: 7 of them are the padding of three synced frames to whole blocks, and the rest is the row in two logs and a segment.

## Options

| Option | Verdict |
|---|---|
| Longer tails, so that a write-back has more rows | At 300 nodes the budget leaves 670 bytes an owner. |
| Links without a limit | An earlier trial had 11 reads for a turn, and 14% more CPU. |
| **At most 3 where the node leads, and 24 elsewhere** | Chosen. A new leader has the longer lists until each owner's next write-back, so that trial is its worst case. |
| Guess the leader from recent reads | The trial did. The node knows, and says. |
| Links in 36 fixed bytes, with their top revision | Roots are cached, and followers have a dozen links. One highest revision in the root does the same, and differences of times leave about 15 bytes. |

A link has only revisions above all that were on disk, so it hides nothing, and can be passed over or dropped unread. Any other change merges the links into the recent value.
A pass that must rewrite a head leaves the links alone, so working memories are not folded in among the lasting rows.

| 3,000 owners with 24 working memories each, drawn uniformly; 333 turns a second | KB written a turn |
|---|---|
| Before, in two runs | 35.6, 36.3 |
| With links | 22.9, 22.3 |

The nodes' CPU for a turn was 982 µs before and 976 after, side by side. A follower's root grows by about 15 bytes a link, so its directory holds fewer owners.

**An old binary must refuse such a directory, and not call it damaged.** Store version 6 replays the tails' log before it checks the floor, and a patch there makes it read a root.
So from floor 7 a patch begins with a zero, which has that version pass over it. Started with far less memory than the log was written with, it still reads roots, and takes them for damage, [which version 7 lifts](bugs/an-old-binary-harms-a-newer-store.md).

## Compressing lasting pages lost

It was built, in commit `7bba79c4`, and removed. One node of three, with 1,000 owners' prose, in one run each on a busy machine:

| | None | Zstandard | S2 |
|---|---|---|---|
| Segments, MiB | 141 | 80 | 102 |
| CPU-s for the load | 3.1 | 4.9 | 3.7 |
| CPU-s for a re-key of a third of the rows, and its rollback | 3.0 | 7.5 | 5.4 |

A re-key rewrites every page that has a moved row, and a snapshot's receiver would compress all that it gets. The number that matters is turns for a CPU-second during such a change, and not the size of a disk.
Compressing only while the node is calm would lose the gain at the next re-key or move, just when the room is needed. The expectation had been that it costs only a decode for a cold get.

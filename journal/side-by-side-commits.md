# Commits side by side

## The problem

Shards apply runs as jobs, but one lock covered every commit, and only the loop could read beside write-back. Write-back itself used one core, and waited for a sync every 64 owners.

## Design

- A commit locks the stripes of its owners. Only the append to the log is under a lock of the whole node.
- A batch reads the tail first and the root later, so a write-back in between shows rows twice and never loses one. It pins the segments, and needs no snapshot of Pebble.
- `Keep` lets one batch take a run in which a refused entry resets only itself.
- Helpers share one job's owners and segments. Separate jobs would each have had their own files and syncs.

## Figures

`BenchmarkPuts` with dated ids, in CPU µs a put. Each row is two runs of each build, on a machine whose level moved by 15% between the rows.

| Change, alone | 2,000 owners | 200,000 owners |
|---|---|---|
| Write-back reads roots without a snapshot | 11.7, 12.0 to 12.3, 11.6 | 23.8, 23.6 to 22.3, 22.6 |
| Pending keys are overwritten in place, and a trim forces no drain | 12.3, 11.6 to 11.3, 11.4 | 22.3, 22.6 to 21.9, 24.0 |
| A tail grows by half | 9.6, 9.6 to 8.3, 8.5 (not alternated) | Not run |

Working off four backlogs of 100,000 owners on two cores took 3.2 and 2.7 s alone, and 1.3 and 2.3 s with helpers.

An owner that writes seldom still costs one key in Pebble for a put: its erase state. Keeping that in the tail would make every scan of owners a merge. Holding more pending keys would make
the drain for a sweep's snapshot hold up the loop. Neither was built. What else is left is mostly misses of the processor's cache, of which the tree of tails has about 1.2 µs.

## What failed

- `Reset` first made a draft sound again. But applying resets the batch of a refused request, which hid that the refusal rested on a miss. The simulator failed in every seed. `Rewind` is now apart.
- Larger jobs make garbage faster than the moves between them free it, and overfilled the disk of `TestAMassDeleteFitsADiskThatHasNothingToSpare`. Helpers now need an ample disk, and stop while collecting is behind.

## Pebble's scheduler without its timer

Read in Pebble 2.1.7: a compaction waits only while the allowed number are running, and that number is at least one. So the end of a running one always looks for it.
The timer only notices sooner that more are allowed. Lethe's scheduler looks at each flush. No stall is possible, and the worst case is one compaction where two could run.

## On data larger than memory

With 8,000 owners and 128 MiB a replica, a node spent 13 to 17% of its CPU reading segments, 6 to 8% finding roots and erase states in Pebble, and 9% writing back. Most of the rest was sockets and wake-ups.
Letting roots skip the cache's trial did not help: 606 turns per CPU-second against 636, and 3.6 disk reads a turn against 3.2, in one run in slices. It was not kept.

With 12,000 owners and 192 MiB, one run in slices gave 438 turns per CPU-second against PostgreSQL's 194. That is 2.26 times, where the last release had 2.33 with 16,000 owners.
That run took 6.3 disk reads a turn, for a reason not traced. Another, beside the last release, gave 508 against 419, with 2.4 reads against 3.1.
An untried lead: each replica reads an owner's recent value to write a tail back. A chain of recent values would spare followers most of those reads.

# Long reads: piles, lanes and sketches

## A pile is crossed once

**Problem.** An owner whose newest 10,000 rows had just expired, listed 500 times a second, took the other owners' read
p99 to between 0.6 and 3.3 s. Each list stepped over the dead rows, with no bound on how many did so at once. Sweeping
is no cure: Pebble then steps over the tombstones, which no counter of keys sees, so those reads stay on the connection.

| Option | Why not |
|---|---|
| Sweep piles faster | Leaves the tombstones |
| Leave dead rows out of the cache | Applying an entry reads the cache too, and replicas must agree |
| Remember the revisions that hold no live row | Chosen. Death is final and no revision is reused, so nothing invalidates it, and it covers tombstones. |

A gap is forgotten after 1,000 times what it took to cross, so that the cache can fill again. The first version began a
scan at the owner's latest revision. The span that it cached then never covered the next list, and a sixth of a node's
CPU went to the store unnoticed until a profile showed it.

At `de721b9`, on a quiet machine with 600 owners, the others' read p99 was 8.4, 10.4 and 8.0 ms, against 7.8, 8.9 and 9.2
beside a plain owner. The owner's own list p99 was 7.6, 8.8 and 6.8 ms.

Only an owner's widest gap is kept. A pile that is mixed with live rows of other namespaces is left to the lanes and the sweeper.

## Lanes

Go looks at the network only when a core is idle, or every 10 ms, so long reads must leave one free. Time slices would
be fairest, but the core cannot block. So there are two classes, and a read that proves huge changes lanes if one is
free and otherwise starts again, which wastes 20 ms at most on an idle machine.

## Sketches

**Problem.** Search was 0.76 to 1.23 of pgvector. It read every row and embedding from Pebble: 18 MB for 3,000 of 1,536.

Whole embeddings in the cache would not fit: the bench's 24 owners have 440 MB. A byte a dimension does, and the length
of what rounding lost bounds the score, so the search stays exact.

Searches per CPU-second, on a machine that other work kept busy. The first row is one run.

| | 300 × 384 | 300 × 1,536 | 3,000 × 384 | 3,000 × 1,536 |
|---|---|---|---|---|
| Sketches, but every row still judged first | 3,578 | 2,365 | 519 | 311 |
| Only the promising rows judged | 3,334; 3,451; 3,705 | 2,268; 2,272; 2,608 | 2,101; 2,070; 1,868 | 848; 920; 769 |
| pgvector, alternating with that | 3,816; 2,711; 2,797 | 1,518; 1,332; 1,335 | 334; 365; 346 | 168; 182; 194 |

With the first, the scan of the rows was three fifths of the time. The second rests on the same fact as gaps: a set that once
held all live rows up to a revision still does. What is left for small owners is some 30 point reads of Pebble, and the call itself.
Embeddings that are all alike defeat the bound, and each then costs two point reads.

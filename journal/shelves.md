# Pages stand on shelves, by namespace

**Problem.** Pages went by revision, and hold about 30 rows. So where one row in 24 moves, and those lie between the others, [a re-key rewrote every page](narrow-rekeys.md) of a large owner, and so did its rollback.

**Roofline.** A pass must read each owner's head, and read and write the rows that move.

## Options

A profile of the worst shape had 9.3 s in write-back, and 2.5 s in just reading those pages for the check, the move and the restore. The same rows alone took 1.3 s in all. That decided it, since only one option ends the reading.

| Option | Verdict |
|---|---|
| Move rows only after the commit's decision | The check would read every page, and the commit rewrite it. Most re-keys are committed. It also changes every state of a migration, and what P5 proves. Not built. |
| A patch beside each page | Each pass still reads every page, and a purge must fold the patches in. Not built. |
| Bands of revisions, each cut into a page for each namespace | A rare namespace gets small pages, and a band must split as a whole. Not built. |
| A root and a head for each namespace | A turn lists six, and would read six heads. Not built. |
| **A table of pages for each namespace, in the one head** | Chosen. It lies below the barrier, so nothing that is logged, proven or answered changes. |

Two shelves overlap in their revisions, and a delete or a search knows only a revision. So each page has a list of its own in the head: about a byte a row, or three for a page without gaps.
With that, one index serves all shelves, unchanged. A list needs no index at all on a shelf that lies within its namespace, and a name whose namespace has no shelf is known to be absent.

Which shelf a row goes to is only a matter of speed. A query relies on one rule: all rows of a shelf lie under its namespace. That name is a part of a live row's, and goes with the last of them.

Pages from before floor 7 are not converted, which would rewrite the store for the sake of a re-key that may never come. A fold that changes 8 of their rows deals those pages out. So the first move costs what it did, and its rollback and later re-keys do not.

## Measured

All runs had four cores of a shared virtual machine (Intel Xeon). `BenchmarkRekeyBeside` times one replica, here with owners of 4,800 rows. Old and new took turns.

| µs for a moved row, there and back | Alone | Beside 23 times as many | Ratio |
|---|---|---|---|
| Before (`e0743086`) | 25, 22, 48 | 311, 382, 385 | 12, 17, 8 |
| Shelves alone, one run | 25 | 42 | 1.7 |
| At `b4e86d8d` | 15, 18, 21 | 18, 21, 20 | 1.2, 1.2, 0.9 |
| One owner of 480,000 rows, one run | 20 | 29 | 1.5 |

Three real nodes had 3,300 owners of lognormal sizes, with six namespaces. Each cell has the nodes' CPU-seconds for four successive re-keys of 37,765 rows and their rollbacks, at `max`.

| | Alone | Beside the others | Ratio of the sums | MB written beside them |
|---|---|---|---|---|
| Before | 3.3, 4.3, 4.7, 4.3 | 14.0, 13.3, 12.3, 11.2 | 3.1 | 1,475 to 2,002 |
| Shelves alone | 2.9, 3.1, 3.8, 3.8 | 5.8, 6.5, 6.8, 6.3 | 1.9 | 574 to 748 |
| At `9718e576`, which also leaves more garbage and has larger heads | 2.8, 2.8, 3.2, 3.3 | 7.0, 4.2, 4.4, 4.7 | 1.7 | 331 to 558 |

**So the aim of 1.5 holds for the later runs, at 1.43, and not for the first after a load, at 2.5.** What is left is the head, which has all namespaces: each pass reads it, and a fold writes it.
A small owner's moved rows wait in the recent value, so the next purge pays for that head. These figures leave that out.

In `lethe standin --giants 1`, on three nodes, the move of 62,511 rows ended after 3.2 s and the restore after 3.6, with no wrong answer.

### A giant from before the floor

On 300 nodes that had begun on version 6, the rollback of a giant took 107 s, with its node nearly idle. Three nodes on one machine showed the same: 19.7 s, after a move of 8.9.
The move leaves the old namespace's 33,000 postings in the parts, and as many in the head that cancel them. A few mixed pages remain, so each batch of the restore asked the index
for that namespace, which went through all of them to find none. The pacer then stretched that time. Now a lookup stops at the bottom of its page, and passes the rest of a part at once.
The restore took 2.9 s, in one run of each.

## Ten minutes, but not 85%

Beside 3,000 calls a second, three nodes with 2.6 million rows re-keyed 109,008 at the default pace. The check and the move took 13.0 and 12.3 s, and the rollback 11.9 and 12.1.
At that rate 300 nodes need 9.9 and 9.4 minutes for 500 million rows, and 9.2 to go back.

The nodes used 0.48 cores before, and 1.07 meanwhile, so they kept 45% of their yield. To keep 85% at that pace, a row could cost 9 µs on all three replicas together.
It costs about 65, and three replicas take about 11 for the bare move of a cached row. So no layout of pages meets both aims. It takes a slower pace, busier nodes, or rows that are never rewritten, which [lost for other reasons](moves.md).

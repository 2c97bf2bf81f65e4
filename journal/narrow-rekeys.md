# A re-key visits only what it concerns

**Problem.** Every benchmark had re-keyed every record, but the customer moves one row in 24. The check, the move and the restore each went through all rows,
so 40,000 rows beside 23 times as many took 3.4 to 7 times the CPU that they took alone. At the default pace, 300 nodes would have needed about an hour each way.

**Roofline.** A pass must open each owner's head, which takes about 20 µs, and rewrite the rows that move. Where those lie in pages, it must also rewrite these pages.

## The rule

From store floor 7, a pass visits the rows under the literal labels of `from` and `to`, in the owners that the patterns select. The index of namespaces leads there.
Any other row keeps its name, so what hides it goes on doing so, and a rollback has nothing to prove about it.

The check must see more than the rows that move:

| A row in neither layout that is in the way | Found by |
|---|---|
| It is derived from a name in either layout, which may have expired | The index of descendants |
| It once had one of the new names | Where the history has taken those names |
| Its owner once had one of the new names | The owner's newest row |
| The pattern misspells it, as `memories/ana` does `memories/{owner}` | That namespace, and all of `checkpoints` |

A test gives random histories to a shard at floor 6 and to one at floor 7, and demands the same counts and records. It found at once that the check in the log had been given the move's selection:
its method had a receiver by value, which was copied too early.

## Measured

Three nodes shared three cores of a busy virtual machine, at the pace `max`. Each figure is the nodes' CPU-seconds for one re-key of about 40,000 rows of 400 B and its rollback, write-back included.
A cell has successive runs on one cluster.

| The rows that move | Before: alone; beside the others | Now: alone | Beside the others | Ratio, before and now |
|---|---|---|---|---|
| 10 in each of 4,000 owners, written before the others | 2.3, 3.2; 9.7, 8.9 | 2.2, 2.9, 2.8 | 3.5, 2.8, 2.8 | 3.4; 1.15 |
| All 240 of one owner in 24 | 1.8, 2.5; 7.6, 8.0 | 1.7, 2.1, 2.7 | 2.3, 2.6, 2.5 | 3.6; 1.14 |
| Every 24th row of owners of lognormal sizes | 2.7; 19.4 | 2.5, 2.6, 2.7 | 14.2, 11.0, 10.0 | 7.2; 4.5 |

The first run after a load is the dearest. In three more clusters its ratio was 1.5 to 1.8 in the first row, and 1.4 to 1.5 in the second.
In the first row it writes 400 MB more than later runs, with the old binary too, so that seems to be write-back left over from the load.

| Change | Its own gain, in the third row's first two runs |
|---|---|
| The selection alone | From 19.4 to 18.7, and 13.2 in the second run. It brings all of the gain in the other two rows. |
| A passing query keeps the parts of the index, postings are dealt into buckets before they are sorted, and one scan finds up to 64 owners | To 12.9 and 8.9. They were not measured apart. Before, they had 20%, 10% and, for small owners, 12% of a profile. |

**The third row misses the aim of 1.5, and it is the likeliest shape.** I had expected the selection to cure it too. But pages go by revision, and hold about 30 rows,
so nearly every page of a large owner has a row that moves. `BenchmarkRekeyBeside` shows it: interleaved rows cost 1.05 times as much in owners of 240 rows, whose heads hold them, and 14 times in owners of 4,800.

| Way out | Why it was not built |
|---|---|
| Leave moved rows in the recent run for longer | The next purge folds them, so it only hides the cost from the benchmark. |
| Move rows only after the commit's decision | A rollback would cost just its audit, but a commit would rewrite the same pages. It changes every state of a migration, and is the next step if rollbacks matter more. |
| Pages by namespace, or a patch beside each page | That ends the cost in both directions. It needs a new form on disk, and was [built later](shelves.md). |

## The default pace

A node that has had no call for 10 s moves rows as at `max`. Beside calls it moves 3,200 rows a second, or two for every five calls if that is more.

- To take all of the node's leisure beside calls was [tried before](rekey-pace.md#the-default): turns kept 37 to 58% of their yield.
- At first any tenth of a second without a call counted as idle. Then a short pause starts a burst, whose write-back meets the next calls.
- At 3,000 a node moved 2,830 rows a second, which is 9.8 minutes for the customer's share before any check. At 3,200 it moves 3,020.

Beside 300 reads a second, the three shapes moved 2,600 to 3,250 rows a second for each node, and were rolled back at 2,400 to 2,750. Those runs lasted 5 s, with each step's start and the audit in that.
By the longer runs, 300 nodes need 9 to 10 minutes for 500 million rows. No store larger than memory was measured.

**The aim of 85% of the quiet score is missed.** In `compare --shape concurrent --case change`, with the nodes on two cores, 1,000 turns a second kept 73, 84 and 77% at 3,000, and 75 and 76% at 3,200.
That case also has 100 erases a second and a rollout. The move and its write-back were 9% of the busiest node's profile, and reads look under two names.
A re-key costs the same CPU at any pace, so ten minutes and 85% go together only if rows get cheaper, or nodes serve more turns than these 333 a second.

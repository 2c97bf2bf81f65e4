# A touch leaves the content where it is

## The problem

A touch is a request of 100 bytes that copied up to 1.5 MiB on every replica. No bound on the log's bytes held that, so four mechanisms had grown round it:
weighing by a read of each record, turns before the log, a ration for drafts, and full followers that put touches off. The last made two outages of its own.
One batch of 30 touches still took a node of 64 MB to 180.

## Options

| Option | Verdict |
|---|---|
| A key for each deadline, beside the row | Not built. Every list would look up 20 more keys, and a touch gives a new revision anyway, so the row must move. |
| A patch in a newer tier, over the row in an older one | Not built. A row lapses by its own deadline, and whole pages are passed over unread by that. Every fold would have to look for patches first. |
| Write the row again, and let it name the revision under which its large value and embedding lie | Chosen |

The row has one more number. Whatever deletes a row deletes what it names, so erases, expiry, purges, snapshots and hashes needed no change, and a backup carries records whole as before.
The scan of embeddings sorts by that number, and not by the revision.

So "only a deadline" is not quite true: a value of up to 8 KiB lies in its row and is copied, and a derived row's ancestors are filed anew. Both are bounded.
A touch also still rewrites a value whose fields an open re-key has yet to rename, which is that re-key's own work.

A renewal never copied those, but rewrote a quarantined copy of any size. The rollback now gives that copy the live row's lifetime when it judges it.

## What it gained

The touch of 500 KB with an embedding reads and writes under 4 KiB. `TestOneBatchOfTouchesFitsTheSmallestNode` passes. Weighing, turns, the ration and the putting off are gone.

## Wrong guesses

- I meant to delete the loan of full disks too. Rows of 8 KiB still make garbage, and so do rollbacks and reviews, so it stays. Those two now wait for any cramped replica, since no follower puts them off.
- Refusing at once when the loan is gone looked simpler than waiting. A touch then failed during the seconds in which a backup gives way.
- Charging each renewal 8 KiB cut the trickle on full disks to 286 renewals, where the test wants 20,000. It is charged its values, less its entry.

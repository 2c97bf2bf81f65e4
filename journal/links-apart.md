# Working memories stay out of the head

**Problem.** A purge rewrites each value that has a lapsed row. [Links](links.md) kept working memories apart only until the owner's next lasting write, delete or 32 KiB. Then they were folded into the head, and every purge rewrote that.
The first measurement had missed this, since its owners wrote nothing else. With one lasting row for ten working memories, a purge wrote more than the whole store: moving a page rewrites its head too.

**Roofline.** Each owner has one link in which some rows have lapsed. Its other rows must be written again, and the dead values overwritten.

## Options

| Option | Verdict |
|---|---|
| A [shelf](shelves.md) for working memories | Its table of pages lies in the head, which each purge would still rewrite. |
| A second head for rows that lapse | Followers too would rewrite 11 KB and a page for each owner, 13% by estimate. Not built. |
| Let the recent value grow | Each fourth write-back would copy all of an owner's working memories. Not built. |
| **Split each tail, and join links only with each other** | Chosen. A change to a linked row is made in its link, so the root now has each link's range of revisions. |

| Tried | A purge's share of the store |
|---|---|
| A follower's join ends at an eighth of its links' bytes | With 240 working memories, 73%, and 17 KB for each put: early links stayed small and took all the places. A fixed size gave 13%, and 2.8 KB. |
| Joined links have segments of their own | From 12.7 to 10.4% on a follower, and no gain on a leader |
| A join ends at half a page on a leader and a third on a follower, in place of a whole and a half | From 18.5 to 13.8%, and from 10.4 to 9.2% |
| Four links on a leader | No gain, and a read more |
| A half-dead segment is emptied only if that appends less than its dead bytes | From 24 to 19% in one case, and little or nothing in three. The zeros that it adds were not counted, so it was left out. |

A leader keeps 64 KiB of links and no more, since every turn reads them all. By estimate, that costs more than the purges past about 85 working memories.

## Measured

`BenchmarkPurgeBesideExpiry` has 1,000 owners, and three purges in each lifetime. It counts what a purge and the collection after it append, but not the zeros of wipes. The customer's owners have 65 working memories on average.

| Working memories | Share on a leader: before, now | On a follower | KB appended for a put between purges: leader | Follower |
|---|---|---|---|---|
| 24 | 43%, 9.5% | 44%, 5.7% | 4.6, 3.0 | 4.5, 0.9 |
| 65 | 139%, 17% | 142%, 7.8% | 8.1, 6.8 | 18.4, 2.3 |
| Lognormal, 65 on average | 131%, 40% | 132%, 9.8% | 33.0, 17.1 | 33.7, 5.8 |
| 130 | 176%, 109% | 216%, 8.0% | 17.1, 12.2 | 35.3, 5.0 |

A node leads a third of its shards, so that is 7%, 11%, 20% and 42% of its store. **The aim of 10% is missed at the customer's mean.**
With 65, the links that have a lapsed row are 8.5% on a leader and 1.1% on a follower. The rest is the emptying of segments in which joins have left dead copies.

| `compare --shape day`, on four cores | Before (`e0743086`) | With this and shelves | At `9718e576` and `b4e86d8d` |
|---|---|---|---|
| µs a turn for purges | 159 | 68 | 72, 80 |
| KB a turn that purges write | 25.9 | 6.8 | 7.5, 7.9 |
| KB a turn that turns and expiry write | 28.4 | 22.2 | 23.2, 21.7 |

That purge also folds what the load and the re-key have left. So one run of each had 1,500 owners, no re-key, and a second purge a third of a lifetime after the first.
All that the nodes wrote for it, Pebble and wipes included, fell from 121% of their segments to 21%, and its CPU from 8.9 s to 2.7.

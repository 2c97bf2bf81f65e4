# Two megabytes of derived puts filled empty disks

**Found by.** A tester of crashes and full disks.

**How it showed.** 96 batches of tiny puts named a source with 30 long ancestors. Two of three nodes with 321 MB to spare exited with `the disk is full`, and did so again at each start.

**Cause.** Each row stores all its ancestors and its owner's name, but leaders counted only the request's bytes. They logged 1.5 GB of effects within an allowance of 40 MB.

**Fix.** `shard.Uncarried` bounds what a request's puts store beyond its size. A put waits while the bounds of those in the logs come to an eighth of the spare room, and is refused if its own is over a quarter.
Once any entry has applied, its leader counts what it did store. [The decision](../disk-floor.md) has the other options, and the cost.

**The same mistake elsewhere.** Touches and renewals store those ancestors again, and counted only their values. Batches of such touches stopped a node on full disks in the fixer's own run.
On tight disks the leader now reads their rows, and counts the ancestors. The same run then left 49 MB free.

**Tests.** `TestDerivedPutsCountByWhatTheyStore` and `TestTouchesAndRenewalsCountTheirRowsAncestors`.

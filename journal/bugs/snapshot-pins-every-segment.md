# A slow follower filled its healthy leader's disk

**How it showed.** Twelve writers overwrote 24 MB of rows, and one follower was slow enough to need snapshots. A healthy node's segments
went from 70 to 1,743 MB in 15 s, and it stopped with a full disk.

**Cause.** An open snapshot kept every segment that was retired after it began: also those written later, and those of other shards.

**Fix.** A snapshot has a range of places, and notes the newest segment. Finding its segments when it opens would take a scan of the roots,
on the loop. But a segment retires only once every root has left it, and each Job lists the values that it drops. So a snapshot collects
the segments that its own owners leave, and keeps just those. If its rows are dropped whole, it keeps all that are not newer than itself.

With six busy neighbours beside the follower, for two minutes, the healthy nodes' segments reached 444 MB before the fix and 146 MB after it, in one run each.
With two neighbours, on a machine that was busy anyway, the follower kept up and the run showed nothing.

The first form asked every shard for its range. The simulator found a panic: a shard that is not yet founded has none, and may be copied too.

**Cost.** A Job's commit looks at each open snapshot.

**Tests.** `TestASnapshotHoldsOnlyWhatItCanRead` and `TestASnapshotOutlivesTheDropOfItsRows`. The snapshots of `TestStoreMatchesModel` now have ranges.
It also balances each Job's list of dropped values against the roots: without that, leaving the parts of an index off the list failed no test.

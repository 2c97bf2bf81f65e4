# A node that sat out took its backlog, and filled its own disk

**Found by** a tester of the core, with plain puts of 1 MB.

**How it showed.** One node filled before its peers, since its disk was smaller or it was alone in its zone. From 34 to 124 s after the first put it exited with "the disk is full". One small disk beside two large ones did so in 5 of 5 runs.

**Cause.** Each purge lowered the [floor](../disk-floor.md) to half of what was free, down to an eighth of what the node keeps back. The node then took all its shards' backlog at full speed, and snapshots by the larger limit.
Only a measurement stopped that, and none shows what the entries still owe to memtables, to the commit log's move into tables, and to compactions.

**Fix.** Every entry counts, when it is appended and when it is applied. Of the room that a lowered floor opens, entries get a quarter until the next purge, which has written out all that they owe.
Snapshots keep the smaller limit there, and a purge lowers the floor no further than to a quarter of what is kept back.

**Cost.** Such a node takes about a sixteenth of its free space in puts for each purge. If it needs a snapshot of over an eighth of that space, it stays behind until it has more room, where a purge used to raise that limit to a half.

**Tests.** `TestALoweredFloorLetsInOnlyAPartOfTheBacklog`, and on real processes `test_mixed_requests_on_small_disks_stop_no_node`, in which the former build stopped a node within 20 s.

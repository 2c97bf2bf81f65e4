# A nearly full replica stays behind

**Open.**

**Found by** a developer, from a known limit.

**How it showed.** A replica with 8 MiB free needs a snapshot of 2 MiB, and takes none until it gets more room.

**Cause.** Below its floor a node takes a snapshot only if that fits in an eighth of its free space.

**Not tried.** A larger part. With a half, [a backlog filled the disk](a-lowered-floor-lets-a-backlog-fill-the-disk.md), and any part leaves some shard too large. The replica would have to drop its old rows first, and not vote meanwhile.

**Test.** `TestANearlyFullReplicaTakesASnapshotOfAQuarterOfItsFreeSpace`, marked as expected to fail.

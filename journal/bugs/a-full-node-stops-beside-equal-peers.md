# A node filled its disk and stopped, while its equal peers had room

**Found by.** CI, where `TestErasesFreeDisksThatSmallValuesKeepFull` failed now and then. A tester of crashes and full disks found the cause.
A tester of the listed issues showed the same end for a follower under large touches at store floor 4.

**How it showed.** Three equal disks were nearly full, the data expired, and the writers went on. One node exited with `the disk is full`, while its peers had 450 MB free.

**Cause.** Two nodes began a purge and freed their garbage. The third was short of room a little later, so it never counted as needed, and took all that its peers had room for while its own purge waited for followers. No node ever refused for itself.

**Fix.** Below a floor of free bytes, a node appends and applies nothing in the shards that can do without it. [The decision](../disk-floor.md) has what failed, and the cost.

**Tests.** `TestANodeBelowItsFloorTakesNoWritesUntilItHasRoom` and its neighbours in `internal/node/reserve_test.go`.
The floor alone was not enough: [the design](../disk-floor.md) says why puts also wait for the last replica, as `TestReplicasThatFilledTogetherWaitAWhileForTheLast` demands.

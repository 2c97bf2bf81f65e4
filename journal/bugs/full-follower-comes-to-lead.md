# A full follower that comes to lead applies all that it has put off

**Since then.** It has gone with store floor 4. From floor 5 [a touch leaves large values where they lie](../touches.md), so no follower puts any off. `TestAFullFollowerThatHasHadManyTouchesHoldsUpNoErase` took the test's place.

**Found by** work on the fix for rewrites on full disks, by reading. A deterministic test shows it; no run on real disks has.

**Cause.** Only a follower puts off rewrites (`defersRewrite`), and elections do not ask whether it has. A leader must apply its log before it serves, so it does, whatever room is left.

**Left at first,** and no fix was built. Putting them off as a leader would stop the shard's reads too. The follower would have to campaign late and hand over, as one without a time does, since it may have the only log that can win.
Its shard would then still need it, and stall.

**Test.** `node.TestAFollowerWithNoRoomForItsTouchesAppliesNoneOnceItsLeaderDies` showed it.

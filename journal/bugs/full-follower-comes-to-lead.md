# A full follower that comes to lead applies all that it has put off (open)

**Found by** work on the fix for rewrites on full disks, by reading. A deterministic test shows it; no run on real disks has.

**Cause.** Only a follower puts off rewrites (`defersRewrite`), and elections do not ask whether it has. A leader must apply its log before it serves, so it does, whatever room is left.

**Not fixed,** and no fix was built. Putting them off as a leader would stop the shard's reads too. The follower would have to campaign late and hand over, as one without a time does, since it may have the only log that can win.
Its shard would then still need it, and [stall](../../README.md#known-issues).

**Test.** `node.TestAFollowerWithNoRoomForItsTouchesAppliesNoneOnceItsLeaderDies` is expected to fail.

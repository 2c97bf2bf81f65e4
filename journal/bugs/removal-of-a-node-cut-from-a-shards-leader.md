# The removal of a node that is cut from a shard's leader does not end

**Since then.** Store version 5 fixed the rest: a drain goes round a cut link. The test passes.

**Left at first**, but for one case, which was a regression.

**How it showed.** A tester of membership cut one link of node X, of five nodes, and ran `lethe node remove X`. All replicas moved, and then the command
said "still in 0 groups, and has 2 more to purge" until the link returned. The text of the status does not name the cut. Store version 3's binary stalls too.

**Cause.** Only a shard's leader asks a former holder for its purge claim (`askAboutPurges`), and the command waits for that as long as X answers it.
The fix for [moves beside a cut](repair-beside-a-cut-from-the-control-leader.md) added a case: `leadFromWithinReach` gave the lead of X's shards to the control leader, the very node that X is cut from.

**Fix, of that case.** `leadFromWithinReach` prefers a holder that is cut from no other. No entry or message changes.

**Cost.** A shard that the control leader leads may change its leader during such a move.

**What failed.** That preference is not enough. Of seven cuts tried in the test cluster, six stalled without it and five with it.
It holds only while a shard moves, and only for a cut from the control leader.

**To try.** Keep the lead of a shard that is owed a purge away from nodes that are cut from the debtor, in `balanceLeaders` too. The plan must then know of that cut
after the two share no group, when they may no longer report it. Or let a follower pass the ask and the claim on. That needs a new message:
`purgeClaimed` credits a claim to its sender, so an older leader would clear the wrong node. Neither was tried, for lack of time to test it.

**Tests.** In `internal/node`, `TestAShardThatACutNodeLeavesGetsALeaderThatReachesIt` shows the fix. On real processes that removal ended in 15 s, under load.
`TestADrainEndsThoughTheNodeIsCutFromAShardsLeader` showed it.

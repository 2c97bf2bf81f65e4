# A drain puts two of a shard's replicas into one zone without need

**Found by** the simulator, in 4 of its first 400 seeds that keep groups moving.

**How it showed.** Each zone had a node that could take a replica, and yet a shard was ordered onto two nodes of one zone. That zone's loss would have stopped it until the next move.

**Causes.** When two of a shard's nodes drained and only one could be replaced at once, the first leaver kept its place, even if the newcomer had taken its zone.
And a control leader that was 75 ms old took a node that had yet to check in for one that was down.

**Fix.** The leaver that stays is the one whose zone has room. For its first 2 s a leader gives no order that crowds a zone further. It does not wait with the others, since a lost zone's seats must move within seconds.

**Tests.** `TestNoShardIsOrderedIntoOneZoneWhileSeveralNodesDrain` and `TestANewLeaderCrowdsNoZoneForWantOfANodeThatItHasYetToHear`.

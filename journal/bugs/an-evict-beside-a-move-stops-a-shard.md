# A raise with `--evict` stops a shard that is moving

**Found by** a tester of the operator's tools.

**How it showed.** A shard of one old node was moving onto another. The raise was accepted, both stopped, and the shard had no majority until one was upgraded.

**Cause.** `checkMajorities` counted only the map's replicas, and the planner did not look at versions.

**Fix.** The leader refuses such a raise if any roster on a move's way could lack a majority, and orders no move onto an old node while it is open (`control/eviction.go`).
Binaries of both versions apply that raise, so its effect is unchanged. A control leader of version 7 makes neither check.

**Tests.** `TestARaiseStopsNoShardThatIsMovingOntoAnOldNode` and `TestNoMoveIsOrderedOntoANodeThatARaiseWillStop`.

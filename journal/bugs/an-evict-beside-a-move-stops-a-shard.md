# A raise with `--evict` stops a shard that is moving

**Found by** a tester of the operator's tools.

**How it shows.** A shard of one old node was moving onto another. The raise was accepted, both stopped, and the shard had no majority until one was upgraded.

**Cause.** `checkMajorities` counts only the map's replicas, and the planner does not look at versions.

**Open.** No fix has been tried. The leader must check both ends of each move, and order none onto an old node while a raise is open.

**Test.** `TestARaiseStopsNoShardThatIsMovingOntoAnOldNode` is expected to fail.

# A node that was half alive was never sidelined

**Found by** a tester of replication and membership.

**How it showed.** A node's port was closed, its disk hung, or it reached only one peer. When another node rebooted 15 s later, their shards stopped.

**Cause.** The planner went by whether a node was well, and sidelines by whether any check-in came. One fellow that still heard the node spared it in all shards, and so did its own word.

**Fix.** Both go by `wellAt`. A node is sidelined if it is not well, some shard gets nothing from it, and no shard depends on it.
It is lifted once it is well, or has failed that test for 2 s.

**Tried first.** To lift only when it is well stops a shard that serves today: one whose third node dies while the other two reach each other.
To lift at once undoes the order at the very reboot that it is for, since a fellow that has just started misses nobody yet.

**Cost.** If one follower's disk hangs and the other follower dies, their leader now refuses reads as well as writes.

**Left open.** An order is about a node, and not about one shard. So if the node that reboots shares a shard with the one peer that is still reached,
the order is lifted for that shard's sake, and the others wait as before. `TestShardsServeAfterARebootBesideThePeerThatACutNodeReaches` is expected to fail.

We tried to keep the order for as long as any shard gets nothing from the node. That test then passed, and `TestASidelinedNodeIsRecalledForAShardThatItCanServe` failed: a shard with a connected majority stopped.
The two scenes are the same until the third node does or does not come back, so no choice for the whole node is right in both.
It takes an order for each shard, or a rejoin whose questions another node passes on. Either is a new form, and waits for store version 8.

**Tests.** `TestShardsServeAfterARebootBesideANodeThatIsHalfAlive` and `TestASidelinedNodeIsRecalledForAShardThatItCanServe`.

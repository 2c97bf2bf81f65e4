# A raise with `--evict` stops a shard that is moving

**Found by** a tester of the operator's tools.

**How it showed.** A shard of one old node was moving onto another. The raise was accepted, both stopped, and the shard had no majority until one was upgraded.

**Cause.** `checkMajorities` counted only the map's replicas, and the planner did not look at versions.

**Fix.** The leader refuses such a raise if any roster on a move's way could lack a majority, and orders no move onto an old node while it is open (`control/eviction.go`).
Binaries of both versions apply that raise, so its effect is unchanged.

**That was not enough.** A node that is not restarted keeps its leadership, so in a roll the control leader is mostly an old one, and makes neither check. A tester of swaps stopped a shard so in one raise of six.
Now the Go client, and so a gateway of version 8, first reads the status. It refuses while such a leader, a second old or lost node and a move or a drain come together (`wire/eviction.go`).
It cannot keep that leader from ordering a move just after the look, and an old gateway does not look.

**Tests.** `test_an_old_control_leader_evicts_nobody_amid_a_drain`, `TestARaiseStopsNoShardThatIsMovingOntoAnOldNode` and `TestNoMoveIsOrderedOntoANodeThatARaiseWillStop`.

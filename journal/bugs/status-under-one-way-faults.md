# The status was wrong in both directions under one-way faults

**How it showed.** A node that could send but not receive was `up`, the signal was `go`, and it was never replaced. With nodes 1 and 2 cut off from each other, the signal was `stop`
for shards without a leader, while every owner was served. No floor could rise then either, since those shards' reports did not arrive.

**Cause.** All that the control group's leader knew of a node was whether its own check-ins arrived.

**Fix.** A report names the neighbours that have answered no heartbeat for 2 s, and says whether the leader's briefings arrive. The signal is `wait` while two nodes that are up get no answers from each other.
A node is well only while its check-ins go to the leader and back, and is replaced otherwise. One that gets no briefing also checks in with a neighbour, which passes that on.

| Considered | Why not |
|---|---|
| Replace a node that most of its neighbours do not answer | When one zone of three is deaf, about half of every healthy node's neighbours are silent. |
| Followers report whom they follow | The status would be right, but fences, migrations and receipts would still wait for the leader's report. |
| Show a deaf node as down | Its process runs, and the fault is in the network. |

**Cost.** A node without briefings sends each check-in twice. A cut link that does not touch the control group's leader is shown, but replaces neither end, since nothing says which is at fault.
Released nodes report neither fact: a deaf one is shown by its upgraded neighbours, and is not replaced.

**Tests.** `TestADeafNodeIsShownAndReplaced`, `TestTheStatusCallsNoServedShardLeaderless`, `TestTheStatusIsTrueBesideAnyCutLink`, `TestAFloorRisesThoughAShardsLeaderCannotReachTheControlGroups`.

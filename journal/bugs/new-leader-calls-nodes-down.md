# A new control leader called live nodes down

**Found by** a tester who followed the documents.

**Cause.** It took a node that had yet to find it for one that was down, so the status said `stop`.

**Fix.** The status waits until each node has checked in, or for the 2 s after which any counts as down. Meanwhile the metrics lack the cluster's part, as they do in an election.

**Tests.** `TestANewControlLeaderCallsNoLiveNodeDown`, `test_the_status_calls_no_live_node_down_after_a_planned_hand_over`

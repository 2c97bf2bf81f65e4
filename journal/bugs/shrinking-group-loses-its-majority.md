# The control group lost its majority as it shrank

**Found by** a reading of the code, and then reproduced in the node tests' cluster and on real processes.

**How it showed.** Of five nodes two were down, and a third was drained. The control group then answered nothing until a dead node returned: no status, admin call or repair. A running gateway was still served by the shards that had a majority, and no answer was wrong.

**Cause.** With four nodes staying, the planner wants three voters. The leader dropped the surplus ones in the roster's order, the live one first. That left two live voters of four, which can commit no further step.

**Fix.** A voter leaves only if most of the others have answered the leader in the last second (`replica/move.go`). So a dead one goes first. If no voter can go, the move waits. The rule holds for shards too. No entry changes.

**Cost.** Such a move, and its drain, wait until a node returns or the planner orders another. A voter that dies within a second of the step still counts as live.

**Test.** `TestTheControlGroupKeepsItsMajorityAsItShrinks`. Three of its four cases fail without the fix.

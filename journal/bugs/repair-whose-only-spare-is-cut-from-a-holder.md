# A repair waits while its only spare node is cut from a holder

**Open.**

**How it showed.** The author of the fix for [moves beside a cut](repair-beside-a-cut-from-the-control-leader.md) found it by reading, and the test cluster confirms it.
Of four nodes, the control leader, node 1, is cut from node 3, and node 4 dies. After 90 s, with a `ReplaceAfter` of 10 s, shards are still on `[2 3 4]`, moving to `[2 3 1]`.
They have a leader and two live copies. It was not run on real processes.

**Cause,** by reading. A newcomer must hear from a majority of the group, and node 1 hears only from node 2.

**To try.** Let the leader carry the other holder's answer to the newcomer. That changes the rule which keeps a node with an empty disk from voting too soon,
so it needs a proof and long runs of the simulator. Nothing was tried, for lack of time for those.

**Test.** `TestARepairEndsThoughTheOnlySpareIsCutFromAHolder` in `internal/node` is expected to fail.

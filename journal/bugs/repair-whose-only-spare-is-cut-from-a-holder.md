# A repair waits while its only spare node is cut from a holder

**How it showed.** The author of the fix for [moves beside a cut](repair-beside-a-cut-from-the-control-leader.md) found it by reading, and the test cluster confirms it.
Of four nodes, the control leader, node 1, is cut from node 3, and node 4 dies. After 90 s, with a `ReplaceAfter` of 10 s, shards are still on `[2 3 4]`, moving to `[2 3 1]`.
They have a leader and two live copies. It was not run on real processes.

**Cause,** by reading. A newcomer must hear from a majority of the group, and node 1 hears only from node 2.

**Fix.** The leader sends a `Confirmation` once a majority has answered heartbeats that it sent after the newcomer's question. Both nodes need this build; the release skips the letter.

**Why that is as safe.** We had thought that each answer must come first hand, since its sender then ignores the newcomer's earlier incarnations. But the one member that does not answer never did.
The majority serves only to show that no later leader had been elected when the question was put, and heartbeats show the same, as they do for a quorum read.
So only this leader can have promoted an earlier incarnation, and it says that it has not. The others learn the newcomer's generation from its mail, ahead of the promotion.

**Tests.** `TestARepairEndsThoughTheOnlySpareIsCutFromAHolder`, `TestANewcomerThatReachesOnlyTheLeaderReplacesADeadVoter`, `TestADeposedLeaderConfirmsNoNewcomer`, `TestALeaderConfirmsANewcomerOnlyByLaterHeartbeats`

# A restore switched on a policy that had been deleted

**Since then.** What was left has gone, since [floors below 5 are no longer served](../window-of-versions.md).

**How it showed.** A policy waited for its floor. The control group's leader lost its mount of the target. The policy was deleted, the floor raised, and the cluster lost.
After the restore the policy was active, and 0 of 20 memories were left. If the target had been away for every node, the policy came back waiting, and the next raise ended them.

**Found by.** A tester of imports and restores, on real processes.

**Cause.** The deletion or replacement of a waiting policy made no revision, and so no evidence. Only the pulse carried it, nothing waited for that, and a restore believed a pulse of any age.

**Fix.** From store floor 4, while there is a target, that change makes a revision of the policies, and each revision lists those that wait. Shards put the list in their evidence.
A restore takes it in place of the pulse's if its revision is later. So `deleted` waits for the target as it does for an active policy, and no restore is refused that was not before.
The tester's case now keeps 20 of 20. With the target away for every node, the delete stays `waiting` until it is back.

**What failed.** At first a replacement that also waited gave the same reply whether or not the target had it, as a tester of the fix showed. It now names the shards in `waiting_for` until then. The next tester showed that it must also do so after a delete that is still on its way.
A cluster that is lost before that comes back with the former policy, as after any change that was not confirmed.

| Option, by reasoning | Why not |
|---|---|
| Confirm the deletion once a pulse without it is written | A former leader's late pulse can overwrite that one. |
| Refuse a restore whose pulse is much older than its evidence | It misses a loss within seconds, and a policy that comes back waiting. |

**Cost.** A new field in policy orders, shards' rules and evidence. Such a change now costs what any change of a policy does: each shard reviews its rows, and in an outage of the target
it holds up the calls that wait for the evidence of policies, puts under other policies among them.
With 1,000 waiting policies, 51 deletes took 30 and 35 s beside a restart, against 1 s before, on a busy machine. An import takes such a delete for a change of policies, and so can refuse a line whose copy had run out.

**Tests.** `TestARestoreBringsBackNoWaitingPolicyFromAStalePulse`, `TestTheDeletionOfAWaitingPolicyWaitsForTheTarget`, `TestTheReplacementOfAWaitingPolicySaysThatTheTargetLacksIt` and `TestAWaitingPolicySaysThatTheTargetLacksTheDeletionBeforeIt`.

## Left at first below floor 4

What a deletion does to the state, and what shards store, is frozen in store versions 2 and 3. No fix was built for them. Delete a waiting policy there only while `lethe backup status` shows no problem.
`TestTheDeletionOfAWaitingPolicyWaitsForTheTargetAtFloor3` showed it.

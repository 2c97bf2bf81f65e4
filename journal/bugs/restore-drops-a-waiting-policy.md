# A restore dropped a policy whose floor was being raised

**How it showed.** A policy waited for version 2. The cluster was lost while the raise to 2 was `fencing`. The restore had floor 2 and no policy, so the memories were kept for ever.

**Cause.** A restore takes any shard's fence for the floor, and dropped each waiting policy below that as one that the shards must know of. But a policy is
ordered only once the whole raise has ended. One that was ordered, and logged by no shard, was in neither the pulse nor the evidence.

**Fix.** The pulse carries the ordered policies too. A plan keeps each policy of the pulse, unless a later revision in the evidence changes its
namespace. From store floor 4 on the control group takes them all, and orders those whose floor is reached. Below that, such a restore is refused.

An older binary's pulse has no ordered policies. Every logged revision then counted as later, so a policy that tightened an active one was still dropped
(`TestARestoreKeepsATighterPolicyFromAnOlderBinarysPulse`). What a shard had logged before the pulse now counts as ordered.

If the active policy was logged less than `ClockSlack` before such a pulse, or after it, the target looks the same as if it had replaced the tighter one. Either guess is wrong in one history,
so that restore is refused. It lists the waiting policies, and goes through once the pulse is deleted (`TestARestoreDropsNoTighterPolicyThatWasSetRightAfterAnother`).
A new binary's pulse looks like an old one until a first policy is ordered, and is then refused alike.

**Cost.** A larger pulse. A cluster below floor 4 refuses this one kind of restore; a new cluster is at floor 4.

**Not taken.** Keeping every policy of the last pulse would bring back one that was logged and then deleted, and with it end memories.

**Tests.** `TestARestoreKeepsEachPolicyThatNoShardHadLogged` in `internal/store/shard`, and `TestARestoreOrdersAPolicyWhoseFloorWasBeingRaised` in `internal/control`.

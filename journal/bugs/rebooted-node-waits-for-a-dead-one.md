# One dead node and one reboot stop their shards

**Found by** a review of the documented limits.

**How it showed.** One node is dead, and another's machine reboots. Their shards serve nothing until the first is declared lost.

**Cause.** After a reboot a node cannot tell its disk from [an older copy](../old-disks.md), so it asks every other replica. The dead one may be the only other that has an acknowledged write.

**Fix.** From five nodes on, the dead one is [sidelined](../sidelining.md).

**Open.** Faults that come together, and clusters of under five nodes. [A sponsor](../sponsors.md) for an orderly stop was built, broken and removed.

**Tests.** `test_a_shard_serves_after_one_nodes_death_and_anothers_reboot`. `test_a_shard_serves_after_a_death_and_a_reboot_without_a_sideline` is expected to fail.

# One dead node and one reboot stop their shards

**Found by** a review of the documented limits.

**How it showed.** One node is dead, and another's machine reboots. Their shards serve nothing until the first is declared lost.

**Cause.** After a reboot a node cannot tell its disk from [an older copy](../old-disks.md), so it asks every other replica. The dead one may be the only other that has an acknowledged write.

**Fix.** From five nodes on, the dead one is [sidelined](../sidelining.md). Among three, a node that stops in order takes [a sponsor](../sponsors.md).

**Open.** Faults that come together, four nodes, and a power loss among three.

**Tests.** `test_a_shard_serves_after_one_nodes_death_and_anothers_reboot`, `test_three_nodes_serve_after_a_death_and_each_survivors_orderly_reboot`, and those in `node/sponsor_test.go`. `test_a_shard_serves_after_a_death_and_a_reboot_without_a_sideline` is expected to fail.

# Open: one dead node and one reboot stop their shards

**Found by** a review of the documented limits.

**How it shows.** One node is dead, and another's machine reboots. Their shards serve nothing until the first is declared lost.

**Cause.** After a reboot a node cannot tell its disk from [an older copy](../old-disks.md), so it asks every other replica. The dead one may be the only other that has an acknowledged write.

**Not fixed.** No fix was tried. To go on with one answer would lose that write if the disk is an old one.

**Test.** `test_a_shard_serves_after_one_nodes_death_and_anothers_reboot` is expected to fail.

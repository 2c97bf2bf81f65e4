# An adopted copy hides the gap of a stopped shard

**Found by** a tester of the operator's tools.

**How it showed.** A user was erased while the target was being moved, and that shard lost two nodes before `lethe backup adopt`. A restore with the true `--lost-at` found no gap, and brought the user back.

**Cause.** Only a shard's own next note shows that a copy lacks its evidence, and a stopped shard leaves none.

**Open.** No fix has been tried.

**Test.** `test_an_adopted_copy_revives_no_erase_of_a_stopped_shard` is expected to fail.

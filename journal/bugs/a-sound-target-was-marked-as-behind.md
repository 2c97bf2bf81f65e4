# A sound target was marked as behind

**Found by** a tester of [the checks of the target](../target-is-checked.md), which had caused it.

**How it showed.** One follower's `stat` calls took 50 ms, beside steady erases. Within seconds the shard confirmed no erase, and asked for `lethe backup adopt`.

**Cause.** Within an `os.Root`, Go's `ReadDir` reads the names, looks at each, and drops those that have gone. A mark that was replaced in between was missed, and so was its successor. Two such listings in a row passed for a loss.

Reading showed a second way. A leader's tidying took the lack of the former mark for a loss, also if another leader had deleted it and an old mark had come late.

**Fix.** A listing keeps every name that it has read. The tidying marks the target only if the former mark's notes are gone too.

**Tests.** `test_a_follower_with_a_slow_mount_finds_no_loss_at_a_sound_target` and `TestALateMarkBetweenTwoLeadersTidyingsIsNoLoss`.

# A restore dropped memories that were live throughout

**How it showed.** A tester of the documented limits touched a memory to 6 s and at once to "until erased", and gave another a source and erased an unrelated one.
A tester of the others' leads put a message again without `expires_with`, and ended its thread. A restore left out all three.

**Cause.** Notes told only of shortenings, of joining a thread, and that some source was new. The restore assumed the worst of each.

**Fix.** From store floor 6, [notes also tell](../deadlines-in-a-restore.md) of extensions after a shortening, of leaving a thread, and which sources a put gains and an erase covers.

**Tests.** `shard.TestARestoreKeepsWhatWasLiveThroughout`, and `TestARestoreHasJustTheRecordsThatLivedThroughout`, of whose 150 seeds 120 failed before.

**Below floor 6** no such notes are written, so a restore [asks the operator](../asking-the-operator-about-old-data.md) (`test_a_restore_asks_about_what_was_shortened_and_extended_at_floor_5`).

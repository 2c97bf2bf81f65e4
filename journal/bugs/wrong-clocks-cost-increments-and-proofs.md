# `--clocks-were-ahead` loses increments and proofs

**Found by** a tester of the operator's tools.

**How it showed.** After a start with the clocks ahead, only a restore of a named backup passed, so the puts since were lost though the target had them. An erase from after that start held, but got no proof.

**Cause.** `checkBackupCall` refuses `--until` beside that flag. `bringUnder` lowers the time of the erase's evidence, and `checkReceipt` demands the receipt's own.

**Open.** No fix has been tried. That check also runs as the call is applied, so to take increments up to the first leap needs a new store version. A proof would have to match such a receipt by its epoch, without proving one that a lost cluster never confirmed.

**Tests.** `test_a_restore_after_wrong_clocks_has_the_increments_from_before` and `test_a_restore_after_wrong_clocks_proves_the_erases_since` are expected to fail.

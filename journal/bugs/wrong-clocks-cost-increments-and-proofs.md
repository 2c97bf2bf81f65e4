# `--clocks-were-ahead` loses increments and proofs

**Found by** a tester of the operator's tools.

**How it showed.** After a start with the clocks ahead, only a restore of a named backup passed, so the puts since were lost though the target had them. An erase from after that start held, but got no proof.

**Cause.** `checkBackupCall` refuses `--until` beside that flag. `bringUnder` lowers the time of the erase's evidence, and `checkReceipt` demands the receipt's own.

**Fix of the increments.** That check also runs as the call is applied, so this was first thought to need a new store version. But the call need name no time: the pulse has the leaps, and the plan is made outside the log.
With that flag, a plan now takes the increments up to the first leap after its backup. Nothing tells a true stop from a wrong one, so the writes between two leaps stay out, and the restore reports its time.

**Fix of the proofs.** The restored evidence had only the lowered time. To match a receipt by its epoch alone would sign whatever date its caller gives. From store floor 8 the evidence row, and a backup's item for it, keep the first time too. The proof has that time, and its date for the backups goes by the lowered one.

**Tests.** `test_a_restore_after_wrong_clocks_has_the_increments_from_before` and `test_a_restore_after_wrong_clocks_proves_the_erases_since`.

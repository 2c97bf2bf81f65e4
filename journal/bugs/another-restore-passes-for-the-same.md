# A restore with `--backup` and one without pass for the same

**Found by** a tester of the operator's tools.

**How it showed.** An operator interrupted `lethe restore --backup X`, and ran it without the flag. That exited with 0, and the cluster lacked all writes since X. The other order had the writes that it was to leave out.

**Cause.** `startRestore` takes a call without a backup for a repeat of any, and the plan overwrites the backup that was asked for with the one that it chose.

**Fix.** Before it logs the call, the leader compares its backup with that of the accepted call in the audit trail. A field for it in the restore's state would have changed a stored form.

**Cost.** None. If that call has left the trail, or was too long for it, the two still pass for the same.

**Test.** `test_a_restore_of_a_named_backup_does_not_pass_for_one_with_increments`.

# A backup that came back to the target stayed `incomplete`

**Found by** a tester of the fix for [deleted backups](a-deleted-backup-is-listed-as-complete.md), which caused it.

**How it showed.** A backup's folder was away while the next backup was sealed, and was then put back. `lethe backup list` called it complete, but the status never did again.

**Cause.** The control group cleared the backup's `Complete`, and later seals looked only for those that had it.

**Fix.** It keeps the result of the last look apart, and only the status reads that. Each seal replaces it, unless its look fails.

**Test.** `test_a_backup_that_was_put_back_is_listed_as_complete_again`.

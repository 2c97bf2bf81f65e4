# A backup that was deleted by hand was listed as complete

**Found by** a tester who held a record of requests against the promises.

**How it showed.** `lethe backup status` named the missing backup as a problem. After the next backup it named none, and still listed the deleted one as `complete`.

**Cause.** The list is the control group's, and the pulse looks only for the newest backup.

**Fix.** From store floor 6 each seal reads the manifests of the earlier backups, and its result names those that have gone. So the loss of an older backup shows after the next one. `lethe backup list` reads the target itself.

**Cost.** One read for each kept backup, at each seal.

**Test.** `test_a_backup_that_was_deleted_by_hand_is_not_listed_as_complete`.

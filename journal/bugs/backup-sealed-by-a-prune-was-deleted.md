# A backup that a prune had sealed was deleted, though it was the only one

**Found by** a tester of the [fix that keeps the last backup](last-backup-was-deleted.md).

**How it showed.** A cluster was killed just after it had replaced a spared backup, and stayed down for longer than the retention. Its next start left the target with no complete backup.

**Cause.** The control group counts the successor as complete only once it has logged a second seal. Until then it knew of no backup to spare.

**Fix.** When the control group knows of no complete backup, the prune looks for one of its own stream at the target, and spares that.

**Test.** `TestABackupThatAPruneHasSealedIsSparedToo`.

# Restoring an older backup, and later a newer one, revived expired memories

**How it showed.** The older of two backups was restored. Two memories expired in that cluster. A third cluster restored the newer backup, and both were back for ever.

**Cause.** A deadline is noted only if it is earlier than that of the row that it replaces. The second cluster never had the newer backup's rows, so
it noted nothing about them.

**Fix.** Before a restore takes the target over, it writes which backup it came from (`evidence/STREAM/base`). Any newer backup of an earlier
stream is then listed as incomplete, and refused with the cause. Older binaries ignore the object.

**Cost.** Those backups are of no more use, though they stay until their retention ends. A restored cluster reads one more object at each pulse.

**Older binaries.** Restores by versions 2 and 3 left no such record. Their control group does remember the backup, so each pulse writes the record if it is missing
(`TestAnUpgradedClusterClosesTheBackupsThatVersion3PassedOver`). If the cluster is lost before its upgrade, the target has nothing that names its base:
the cut is the same for every backup. So every backup from before that restore is refused, the sound ones too, until the operator creates the file that the refusal names (`TestABackupThatVersion3PassedOverRevivesNothing`).
That cluster's own backups need no such word, and it begins one as it opens.

**Not taken.** Allowing the oldest backup that is left. The base may have been deleted since, and version 2 leaves no mark of that.

**Test.** `TestABackupThatARestorePassedOverIsRefused` in `internal/store/shard`.

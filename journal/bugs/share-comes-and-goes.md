# A bare mount point passed for the backup target

**How it showed.** With the target at a mount point, and the share unmounted for a while, an erase was acknowledged with its evidence under the
mount point, and the backups could no longer be restored. A share that left during a deletion kept the backup, while receipts said that none was left.

**Cause.** Each call went by path, took any directory there for the target, and took a missing file for a missing object. Only the read of the
lineage told the two apart, and the share could come back just before it.

**Fix.** Each call works through one open handle, of a directory that has `lineage`. All calls of one piece of work must find the same directory.
Only taking a target up may create `lineage`. Versions 2 and 3 wrote that file too, so their targets work as they are.

**Cost.** Three or four more system calls for each call. A symbolic link inside a target may not lead out of it. `lethe backup list` refuses a directory that
has lost its `lineage`, as a restore always did.

**Not taken.** Accepting `pulse` as the sign of a target: a pulse that races the unmount would land under the mount point, and mark it for good.
Asking for `lineage` alone: a mount point that was once a target by mistake keeps one.

**Tests.** `TestEvidenceUnderAMountPointConfirmsNothing`, `TestABackupThatCountsAsDeletedIsGone` and `TestWhatIsNoTargetNeitherTakesNorLacksAnObject`
in `internal/io/bucket`.

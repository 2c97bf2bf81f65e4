# A full target kept its last backup for ever

**How it showed.** A tester of [the reserve's fix](a-backup-took-the-reserve-of-erases.md) let increments fill a target whose one backup was under 1 MB. At twice the retention,
an erased memory was still there, and no write was being saved. The release had recovered by itself.

**Cause.** No backup could use a spent reserve, and only a newer backup lets the last one and its increments be deleted.

**Fix.** Once the oldest backup is overdue, its successor may use the reserve, unless a backup at the target is larger than half of that.

**What remains.** With larger backups the target must be enlarged, as the manual's rule for its size says.

**Test.** `TestOnAFullTargetOnlyASmallBackupReplacesAnOverdueOne`.

# A backup that was given up took the last one's increments along

**How it showed.** A tester of backups read it in the code. In a test, backups failed for a whole retention beside steady puts. A restore of the spared backup then had 4 of 39 records, and the target had had them all.

**Cause.** An increment lies in the folder of the last backup that had begun. `deleteAbandoned` deleted the whole folder of an unsealed backup, and so did `deleteUnmarked` on a full target.

**Fix.** Both delete only that backup's own parts. Its increments and patches stay until the spared backup goes, whose date the receipts give.

**Cost.** On a full target, giving a backup up frees less room.

**Test.** `TestABackupThatIsGivenUpLeavesItsIncrementsAndPatches` in `internal/node`.

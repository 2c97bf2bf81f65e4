# After a restore, an older file brought back a copy that had expired

**Found by** a tester of backups, imports and upgrades.

**How it showed.** The source cut a record to 8 s, and its copy expired. After a restore, an earlier file saved it for good.

**Cause.** A line left a note only if it shortened a row here, so the restore lost all trace of it.

**Fix.** From floor 6 a line with a deadline leaves a note if its source had touched or rewritten it. After a restore, an older line that would end later gets `conflict`. Such lines now wait for the target.

**Test.** `test_an_older_file_revives_no_expired_copy_after_a_restore`, `TestAnOlderFileRevivesNoCopyWhoseImportARestoreLost`.

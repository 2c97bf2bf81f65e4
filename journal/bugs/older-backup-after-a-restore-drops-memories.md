# After a restore, an even older backup lost live memories

**Found by** the developer of [deadlines in a restore](../deadlines-in-a-restore.md).

**How it showed.** A memory was shortened and extended again between two backups. The newer was restored, and later the older, which left the memory out.

**Cause.** The second restore did not know what the first had given each record, and so ignored every extension.

**Fix.** It marks the time of the first restore's backup among the notes. At that restore a record goes back to the deadline, the thread and the sources that it had at the mark. No stored form has changed.

That left 5 of 5,000 random histories wrong. A restore parts a record from its thread if they end apart, and an older backup cannot always tell, since it lacks the extensions that left no note.
The record then ended with the thread. So a restore now [notes each parting](older-backup-revived-a-record-that-changed-threads.md).

**Still open** if the newer backup's manifest cannot be read any more, since that says where the mark goes. No fix was tried; a restore could keep a copy of it. `TestARestoreOfAnOlderBackupKeepsWhatWasExtendedThoughTheNewerIsDamaged` is expected to fail.

**Tests.** `TestARestoreOfAnOlderBackupThanTheLastRestoresKeepsWhatWasExtended`, `TestARestoreOfAnOlderBackupLeavesOutWhatEndedByTheNewer`, and the first 150 of those histories in `TestARestoreHasJustTheRecordsThatLivedThroughOtherRestores`.
`TestARestoreOfAnOlderBackupKnowsThatAnEarlierOnePartedARecordFromItsThread` has the parting.

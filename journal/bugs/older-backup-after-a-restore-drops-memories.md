# After a restore, an even older backup lost live memories

**Found by** the developer of [deadlines in a restore](../deadlines-in-a-restore.md).

**How it showed.** A memory was shortened and extended again between two backups. The newer was restored, and later the older, which left the memory out.

**Cause.** The second restore did not know what the first had given each record, and so ignored every extension.

**Fix.** It marks the time of the first restore's backup among the notes. At that restore a record goes back to the deadline, the thread and the sources that it had at the mark. No stored form has changed.

That left 5 of 5,000 random histories wrong. A restore parts a record from its thread if they end apart, and an older backup cannot always tell, since it lacks the extensions that left no note.
The record then ended with the thread. So a restore now [notes each parting](older-backup-revived-a-record-that-changed-threads.md).

The loss came back, in silence, if the newer backup's manifest could not be read any more, since that says where the mark goes. A restored cluster now copies the manifest's parts to `evidence/STREAM/base-parts`,
as it takes the target and with any pulse that finds no copy. The release ignores that object. It costs a restored cluster one more read with each pulse, or two if the manifest had gone before it was copied.
If both are lost nothing can tell, so the restore is refused until the operator accepts the loss by an empty file. Below store floor 6 no extension has a note, and nothing is refused.

**Tests.** `TestARestoreOfAnOlderBackupThanTheLastRestoresKeepsWhatWasExtended`, `TestARestoreOfAnOlderBackupLeavesOutWhatEndedByTheNewer`, and the first 150 of those histories in `TestARestoreHasJustTheRecordsThatLivedThroughOtherRestores`.
`TestARestoreOfAnOlderBackupKnowsThatAnEarlierOnePartedARecordFromItsThread` has the parting.
`TestARestoreOfAnOlderBackupKeepsWhatWasExtendedThoughTheNewerIsDamaged`, `TestAPulseCopiesTheManifestThatTheReleaseHasRestored` and `TestARestoreThatMustIgnoreExtensionsWaitsForTheOperatorsWord` have the damage.

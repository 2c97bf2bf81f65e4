# The last backup was deleted before another was complete

**Found by** a tester of the listed bugs, on full disks and after a long stop. A tester of the operator's tools found it again after a late restore.

**How it showed.** `lethe backup verify` said that the target held no complete backup. A cluster that was lost then was lost for good.

**Cause.** The control group prunes by age alone, and seals nothing while a prune is due.

**Fix.** The task that prunes spares the last complete backup, and reports that as its problem. Once the next backup's parts are written, the same task seals it and only then deletes.
A receipt whose date has come while an older backup is left gives a later date.

**What failed.** The report proposed that the leader hold back the prune. That never ends: replicas accept no seal while a prune is due, and that rule is frozen.
The status first showed the spared backup as complete. Seed 42 of the simulator then found one listed so that the target did not have. Now no backup that is due is listed as complete.

**Cost.** Erased bytes can stay at the target past the retention, while the status fails. A target with room for only one backup no longer frees itself.
If 1,000 backups are listed and all have passed their retention, no new one starts until `lethe backup stop`; only a new store version can lift that. A leader of the previous release still deletes.

**Tests.** `TestTheLastBackupOutlastsItsRetentionUntilAnotherIsComplete`, `TestAManifestWithoutItsPartsIsNotTakenForTheLastBackup` and `TestAReceiptGivesNoPastDateForABackupThatIsLeft`.
`TestAFullTargetIsFreedByItsRetention` demanded the deletion of the only backup. It now fills the target with two.

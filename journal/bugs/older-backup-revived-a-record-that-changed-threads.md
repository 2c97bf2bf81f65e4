# An older backup revived a record that had changed threads

**Found by** the tester of [the fix for older backups](older-backup-after-a-restore-drops-memories.md), which caused it.

**How it showed.** Under the release a record moved to another thread between two backups, and its first thread was then shortened. The newer backup was restored, and the record expired there with its second thread.
A restore of the older backup brought it back.

**Cause.** The second restore worked out from the deadlines whether the first had taken the record out of its thread. It has only bounds for those, so it could be wrong in both directions.

**Fix.** It guesses no more. A record stays in each thread that it may have had, unless a note says otherwise, and a restore leaves that note for each record that it parts.
Parting every record that has left its thread would need no note, but would change what an ordinary restore gives.

**Cost.** A restore's log entries have a new field from store floor 6, and each parted record leaves one note. After a restore below that floor, such a record can still end early.

**Tests.** `TestARestoreOfAnOlderBackupRevivesNoRecordThatChangedThreadsAtFloor5` and `TestARestoreOfAnOlderBackupKnowsThatAnEarlierOnePartedARecordFromItsThread`.

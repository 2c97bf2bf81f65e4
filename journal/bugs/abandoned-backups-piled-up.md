# Backups that were given up piled up behind the spared one

**Found by** the tester of the fix that [keeps the last backup](last-backup-was-deleted.md). That fix had caused it.

**How it showed.** After a passing shortage of room, the unfinished tries filled a target with room for 2.5 backups. No backup completed again.

**Cause.** A prune deletes all up to one time, so it had to stop before the spared backup.

**Fix.** The prune also deletes the due, unsealed backups after the spared one. A paused leader could still seal one of them and then delete the spared one.
So the prune first raises a mark, `abandoned`, and then looks for a manifest. A seal first writes its manifest, and then fails if the mark covers it.

**What failed.** The mark needs room. A tester of this fix let one try fill a bucket's quota: the mark was refused, the try stayed, and no backup completed again.
If the mark is refused, the prune now deletes the parts that have no index, which no seal can name, and tries again. That is not always enough: on a directory that another program kept full to its last block, the try still stayed.

**Cost.** One more small object at the target, which the previous release ignores, and one more read for each seal.

**Tests.** `TestABackupThatWasGivenUpIsDeletedThoughItHasFilledTheTarget`, `TestBackupsThatWereGivenUpDoNotPileUpBehindTheSparedOne` and `TestALateSealOfABackupThatWasGivenUpDeletesNoOther`.

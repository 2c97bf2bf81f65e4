# A target that the cluster had filled was never freed

**How it showed.** A directory had no room for one more backup. It went on to fill to the last byte, no backup was deleted at the end of its retention,
and every erase got `outcome_unknown`.

**Cause.** Each failed try of a part left its folder behind, twice a second. And a deletion had to write its mark before it deleted anything.

**Fix.** A failed try logs its failure, which moves the logged time on, and then deletes its folder. A deletion that cannot write its mark deletes first, and then
marks and deletes as usual.

**Cost.** One log entry for each failed try. While a try has the target full, erases wait for it to fail. A restore still needs room for its claim.

**Not taken.** Deleting the folder at once. A part is named by the logged time, so another leader could be writing under the same name, and a late delete
would take a chunk out of a backup that is then sealed.

**Tests.** `TestFailedTriesOfABackupLeaveEvidenceItsRoom` and `TestAFullTargetIsFreedByItsRetention` in `internal/node`.

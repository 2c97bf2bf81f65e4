# The status called backups complete that an adopted target could not restore

**Found by.** A tester who followed up earlier leads.

**How it showed.** Of three complete backups, one was not at the adopted copy, and one had a gap in its evidence.

**Cause.** An adoption left the list as it was.

**Fix.** From store floor 6 an adoption lists all as incomplete. The next seal plans a restore of each, and those that pass are complete again. The adoption itself is too early for that: a gap shows only once each shard has shipped again.

**Test.** `TestAnAdoptedCopyBringsBackNothingThatItHasMissed` and `test_each_complete_backup_of_an_adopted_copy_can_be_restored`.

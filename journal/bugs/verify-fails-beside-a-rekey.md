# A sound backup fails `lethe backup verify` beside a re-key

**Found by** a tester of the operator's tools. The command said that the backup cannot be restored, and a second run passed.

**Cause.** A verification or a rehearsal reads the evidence again for each part, with no cut, and meets an era that is newer than its plan.

**Fix.** Both now end each owner's evidence at the first change of names that is newer than the plan. A real restore has its cut, and is as before.

**Tests.** `TestABackupVerifiesAndIsRehearsedBesideARekey` and `test_a_sound_backup_verifies_beside_the_start_of_a_rekey`.

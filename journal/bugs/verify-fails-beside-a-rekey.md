# A sound backup fails `lethe backup verify` beside a re-key

**Found by** a tester of the operator's tools. The command said that the backup cannot be restored, and a second run passed.

**Cause.** A verification or a rehearsal reads the evidence again for each part, with no cut, and meets an era that is newer than its plan.

**Open.** No fix was tried. The plan could carry how far it has read.

**Test.** `test_a_sound_backup_verifies_beside_the_start_of_a_rekey`.

# `lethe backup` did not return if a backup took longer than its period

**Found by** a tester of the operator's tools. The command still waited after 11 complete backups.

**Cause.** It waited for the last listed backup to be complete, but the next began in the same step.

**Fix.** It waits for the backup that was newest when it asked, or a later one. So does `lethe backup adopt`.

**Test.** `TestTheWaitForABackupEndsThoughTheNextHasBegun`.

# A restore after wrong clocks dropped the increments of an unfinished backup

**Found by** a tester of the operator's tools, from reading. A reviewer of the tests reproduced it in the node tests' cluster, and not on real processes.

**How it showed.** Nothing was written between a backup and the start of the next, which never ended. A restore with `--clocks-were-ahead` then lacked every later put, and did not say so.

**Cause.** Increments go to the folder of the latest backup, finished or not. That restore took none if the chosen backup's own folder had none.

**Fix.** It looks into the folder of each backup from the chosen one up to the leap.

**Test.** `TestARestoreAfterALeapHasTheIncrementsOfAnUnfinishedBackup`.

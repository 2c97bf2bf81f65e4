# A restore after wrong clocks dropped all increments if the target had not heard of them

**Found by** a tester of the operator's tools. The last release of version 7 has the bug.

**How it showed.** Three nodes with a target on SeaweedFS started 50 minutes ahead. The restore with `--clocks-were-ahead` had none of the 100 puts since the backup, and did not say so. No later restore could get them.

**Cause.** The restore took increments only up to a leap that the pulse names, and none if it names no leap. But S3 refuses every request of clocks that are far ahead. The pulse also lacks the leap if the target was away, or if the cluster stopped within 2 s of that start.

**Fix.** Without a known leap, the increments go up to the present. The same restore then had all 100.

**Test.** `TestARestoreHasTheIncrementsThoughTheTargetHasHeardOfNoLeap`.

# A rollback at a low pace never ended

**Found by** a tester of fences and rollbacks.

**Cause.** Each batch first reads up to 512 of the owner's erases, which costs as much as 8 rows. At a pace of 8 or less nothing was left for a row.

**Fix.** A leader logs no batch of fewer than 9 rows, and waits the longer after it. No entry applies differently.

**Test.** `test_a_rollback_at_a_low_pace_ends`

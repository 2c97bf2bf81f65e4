# A repair takes back a purged receipt

**Found by** a tester of replication and membership.

**How it shows.** A receipt said `purged`. After a repair from a node that had been down, it said `erased`.

**Cause.** Confirmations of purges leave no note at the target.

**Open.** Such a note needs a new store version.

**Test.** `test_a_repair_takes_back_no_purged_receipt` is expected to fail.

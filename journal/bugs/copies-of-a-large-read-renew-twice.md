# Two copies of a large read renew its records twice

**Who found it.** A tester of the fixes to lists. The release has it too.

**How it showed.** Two copies of a renewing list of 1,000 records were sent at once, under one idempotency key. In 20 of 20 tries a reply showed earlier deadlines than were stored, by up to 17 ms.
With one copy, or 256 records, none of 20 did. A stall between the copies' entries should widen the gap, which was not tried.

**Cause.** A log entry renews 256 records, and the shard remembers a read only from its last entry (`finishRead`). Until then each copy's entries renew anew.

**Fix.** The leader remembers for a minute when it first met such a read (`shard.LargeReads`). Each entry of each copy has that time as `Once`, and so leaves alone every lifetime that has begun since.
The release applies that field alike, so this holds at floor 5 too. To remember the first entry in the log would have needed floor 6.

**Tests.** `test_copies_of_a_large_renewing_list_leave_the_deadlines_that_they_show`, `node.TestTwoCopiesOfALargeReadRenewEachRecordOnce`.

# Two copies of a large read renew its records twice

**Who found it.** A tester of the fixes to lists. The release has it too.

**How it showed.** Two copies of a renewing list of 1,000 records were sent at once, under one idempotency key. In 20 of 20 tries a reply showed earlier deadlines than were stored, by up to 17 ms.
With one copy, or 256 records, none of 20 did. A stall between the copies' entries should widen the gap, which was not tried.

**Cause.** A log entry renews 256 records, and the shard remembers a read only from its last entry (`finishRead`). Until then each copy's entries renew anew.

**Still open.** No fix was tried. The shard could remember the read's time from its first entry, and leave alone each lifetime that has begun since. That changes an entry's effect, so it needs a store version's fence.

**Test.** `test_copies_of_a_large_renewing_list_leave_the_deadlines_that_they_show` is expected to fail.

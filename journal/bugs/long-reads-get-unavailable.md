# Long reads got `unavailable`, which invites a retry

**Found by** the fixer of the bounds on one request, and repeated by the tester of those fixes.

**How it showed.** A batch of 1,000 lists at offset 100,000 over 20,000 rows got `unavailable` after 10 s. With filters in place of offsets it was served in 13 s.
Over 200,000 rows that one got `unavailable` after a minute, with advice to check the nodes.

**Cause.** No client took a list with an offset for a scan. So it had a sixth of a scan's time, and if its reply lapsed it scanned again.
And a node gave a read a minute, just as long as clients wait for a scan, so its `too_large` always came too late.

**Fix.** A list with an offset is a scan in all three clients. A node ends a read after 55 s.

**Still open.** The refusal is not quick, and a caller who waits less still gets `unavailable`. To judge a batch by the pace of its first reads would refuse sound ones, since a first search may build the index for the rest.

**Cost.** A read of 55 to 60 s is now refused.

**Tests.** `TestAListWithAnOffsetIsAScan`, in `internal/session`, and `TestAHugeReadEndsWhenNobodyWaitsForIt`, in `internal/node/read`.
`test_a_batch_of_reads_that_would_take_minutes_is_refused_at_once` is expected to fail.

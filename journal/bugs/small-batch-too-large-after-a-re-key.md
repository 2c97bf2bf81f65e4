# A small batch into a large thread got `too_large` after a re-key

**How it showed.** A tester of the others' leads re-keyed a thread of 14,000 records of 6 KB. A batch of 200 puts of one byte was then always refused.

**Cause.** A re-key or a restore voids the rows' leads, and each put then reads 64 more old rows. That counted as the request's work, and the refusal undid the new leads.

**Fix.** From store floor 6, once a request has read 4 MiB for leads, its further puts look at two rows each. Lists by key in such a thread take more requests to become cheap again.

**Tests.** `shard.TestASmallBatchIntoALargeThreadIsSavedAfterAReKey`.

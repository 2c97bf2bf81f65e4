# A thread whose id looks like a pattern could not be cleared

**Seen.** A tester of the adapters cleared an empty thread with the id `*`, and got `invalid_request`.

**Cause.** The store refuses an erase that covers nothing as text while other memories fit it as a pattern.

**Fix.** On that refusal the handle puts an empty record there, and erases again. So the clear still stops a first turn that is under way.

**Test.** `test_an_id_that_looks_like_a_pattern_is_cleared_as_any_other`, and its twin in `user-writes.test.js`.

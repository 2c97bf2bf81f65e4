# A restore had a record follow the lifetime that the raise took it from

**How it showed.** A tester of the fixes to threads had the release merge two threads, took a backup and raised the floor to 6. A put of 1 s into one thread then left the other alone, but a restore dropped it.
With 400,000 rows ahead of it, the record was parted between a shortening and an extension. It expired, and the restore brought it back.

**Cause.** The pass that parts merged threads left no evidence, while restores had just begun to follow extensions.

**Fix.** The pass leaves the note that a put would, with the record's deadline and thread.

**Test.** `shard.TestARestoreKnowsThatTheRaiseHasPartedARecord`.

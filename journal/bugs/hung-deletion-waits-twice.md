# A deletion waited twice for a hung share

**Showed.** A tester of names hung a share during a deletion, gave it up, and set a new target. That took 55 s, where one call's limit is 30 s.

**Cause.** `deleteBackups` took any failure to write its mark for a full target, and went on to make room. The next task waited for both calls.

**Fix.** A call that was waited for in vain fails with `backup.ErrSilent`, and the deletion ends there. That costs nothing.
Recognizing a full target instead would need each store's own error.

**Test.** `shard.TestADeletionWaitsOnceForAHungTarget`.

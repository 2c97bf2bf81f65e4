# A restore takes apart a thread that was mended and shortened since its backup

**How it showed.** A tester of the mending pass backed up on the release after the runbook's re-key, raised the floor to 6, touched a thread from a day down to an hour, and restored.
Each record had the right deadline, but as its own. A put into the thread prolonged none.

**Cause.** A restored record stays in the lifetime of its backup only if the two end together. The pass had moved it to another, and only that was shortened.

**Open.** Two ways were weighed, and neither was built.
In the thread's own lifetime, the record could prolong others past the deadlines of their backup.
As a part of that thread it would move with later writes, but no note would say so, and a second restore of that backup could bring it back after its end.
A restore would have to leave notes of its own, as the pass does.

**Test.** `shard.TestARestoreKeepsAThreadWholeThatWasMendedAndShortenedSince` is expected to fail.

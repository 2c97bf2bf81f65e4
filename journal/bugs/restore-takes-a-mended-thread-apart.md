# A restore took apart a thread that was mended and shortened since its backup

**How it showed.** A tester of the mending pass backed up on the release after the runbook's re-key, raised the floor to 6, touched a thread from a day down to an hour, and restored.
Each record had the right deadline, but as its own. A put into the thread prolonged none.

**Cause.** A restored record stays in the lifetime of its backup only if the two end together. The pass had moved it to another, and only that was shortened.

**Fix.** A record that the notes leave in its thread is loaded into a spare lifetime of that, which only records with the same deadline share (`backup/spares.go`). The restore notes this as a put would,
so a second restore follows it there. No deadline changes. In the thread's own lifetime, it could have prolonged others past the deadlines of their backup.

**Cost.** A restore remembers each spare that the owner in hand has taken.

**Tests.** `shard.TestARestoreKeepsAThreadWholeThatWasMendedAndShortenedSince`, `TestASecondRestoreRevivesNoMendedThreadThatEndedAfterTheFirst`, and the model `TestNoRestoreAroundTheRaisesPassRevivesARecordOrSplitsAThread`.

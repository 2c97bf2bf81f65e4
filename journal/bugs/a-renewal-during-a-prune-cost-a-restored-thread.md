# A renewal during a prune cost a restored thread its checkpoints

**Found by** a tester of the fix for [pruned and deleted runs](a-restore-brought-back-a-pruned-and-deleted-run.md), which had caused it. No release has it in this form.

**How it showed.** A thread was backed up and then shortened. A read with `refresh_on_read` came between a prune's listing and its puts, and the thread stayed in use.
Once the listed deadline had passed, a restore that lacked the prune had the thread without a checkpoint, and reading it raised `NotFoundError`.

**Cause.** A renewal changes no revision, so the prune went on with the deadline that it had listed. That was now sooner than the thread's, and was noted as a shortening of each emptied record.

**Fix.** In a shortened thread, an emptied record stays in the thread if it names any deadline that the thread can have had since then: from the last shortening plus the thread's lifetime, up to the present one.

**Cost.** A program's own put with `lethe:emptied` and an `expires_at` within that span gets the thread's deadline, as its reply shows.

**Test.** `TestARenewalDuringAPruneEndsNoPartOfARestoredThread`.

# A restore brought back a run that was pruned and then deleted

**Found by** a tester of the fix for [prunes' deadlines](a-restore-to-before-a-prune-has-an-old-deadline.md), which had caused it. No release has it.

**How it showed.** A thread was backed up, shortened, pruned and extended. Its emptied records expired, so `delete_for_runs` found nothing to erase, and a restore to before the prune had the deleted run.
Likewise, a program's own put with `lethe:emptied` and a lifetime of a second left no evidence, and a restore had the former value for good.

**Cause.** The fix left out all evidence of such a put's deadline. So the backed-up content could outlive the record that stood for it.

**Fix.** A deadline that is sooner than the thread's is always noted. And an emptied record with the deadline of a thread that has been shortened stays in that thread. No backup of another thread has a later deadline than its emptied records.

**Not chosen.** To keep them in every thread would let a thread in use gather names for ever. To keep their `updated_at`, so that a policy does not count from the prune, would mislead imports and escorts.

**Cost.** A shortened thread keeps its pruned names until it ends. A policy that is set later counts from its prune.

**Tests.** `TestAnEmptiedRecordLastsAsLongAsARestoreWouldKeepItsContent`, `TestAnEmptiedRecordThatEndsBeforeItsThreadIsNotRestored` and `test_a_restore_repeats_the_delete_of_a_run_pruned_long_before`.

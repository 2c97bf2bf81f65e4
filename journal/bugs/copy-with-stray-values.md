# A copy beside a run kept messages that no checkpoint named

**Found by** a tester of the clients.

**How it showed.** After a delete of all runs the copy still held a message, and its next turn raised `NotFoundError`.

**Cause.** The copy ended at the revision of the first head that it had missed, whose values and appends come just before it.

**Fix.** It takes only the content that its heads lead to.

**Tests.** `test_a_copy_has_nothing_of_a_checkpoint_that_it_has_missed`.

# A restore to before a prune goes by an old deadline

**Found by** a tester of the connectors. It is open.

**Cause.** A [prune](restore-loses-a-pruned-conversation.md) takes each emptied record out of its thread, with the deadline that it had. A restore gives the backup's record that deadline, and no later change of the thread reaches it. A restore cannot tell this from a program that takes a record out of a thread on purpose.

**Tried.** With `expires_with` on the emptied records, the test passes, and so do the other 28 tests of prunes that were run. It was not kept, for three reasons that come from reading:

- Each put sets the whole thread's deadline. A renewal changes no revision, so no check sees one that comes between the prune's listing and its puts, and the prune would end a thread that is in use early.
- The put counts as a write for policies, so a prune would prolong a thread under a cap.
- The emptied records would live as long as the thread, and never go from one that stays in use.

The first two would harm running clusters, where this bug needs a restore.

**What a fix needs.** Store version 8: a put that empties a record and leaves no evidence of a deadline, so that a restore keeps the backup's record in its thread.

**Test.** `test_a_restore_to_before_a_prune_goes_by_the_threads_deadline` is expected to fail.

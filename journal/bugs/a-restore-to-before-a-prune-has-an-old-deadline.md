# A restore to before a prune went by an old deadline

**Found by** a tester of the connectors.

**How it showed.** The restore brought back a thread that had been shortened since the prune, and lost one that had been extended.

**Cause.** A [prune](restore-loses-a-pruned-conversation.md) takes each emptied record out of its thread, with the deadline that it had. A restore gave the backup's record that deadline, and no later change of the thread reached it.

**Fix.** From store floor 8, a put that takes a record of a conversation out of its thread leaves no evidence of that if its value has `lethe:emptied`. A restore then keeps the backup's record in the thread.
The store knew the saver's namespaces already. Going by the value needs no new field in the API, and so serves the released packages too. Prunes from below that floor keep their evidence.

**Tried first.** With `expires_with` on the emptied records, the test passes too. But each put sets the whole thread's deadline, so a prune beside a renewal would end a thread early, and one under a policy would prolong it.

**Tests.** `test_a_restore_to_before_a_prune_goes_by_the_threads_deadline` and `TestARestoreThatLacksAPruneGoesByTheThreadsDeadline`.

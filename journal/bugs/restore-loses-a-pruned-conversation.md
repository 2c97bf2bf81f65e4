# A restore lost a conversation that was pruned after the backup

**Found by** a tester of the connectors, and one who read the code against its dependencies.

**How it showed.** A thread had 20 messages in the backup, and then a turn and a prune. The restore had none, and the next run started anew.

**Cause.** A prune erased old checkpoints, and a restore repeats each erase. The checkpoint that took their place was in no backup.

**Fix.** A prune overwrites each record with one that has no content, which leaves no evidence. An emptied head keeps a hash of its run and the keys that it led to, so a later `delete_for_runs` still erases them from the backups.
A thread that has records and no checkpoint raises `NotFoundError`.

**Other ways.** To empty only the heads would not do, since the backup's latest also needs its values and writes. A put into the thread's lifetime would prolong the thread, or shorten it if a turn came between.
So each emptied record gets the deadline that it had, as its own.

**Cost.** A pruned thread of 50 turns has 402 records and 209 KB, where it had 11 and 22 KB, and 358 KB unpruned. That counts 192 bytes for each record. Each prune lists them all.
The emptied records go at the deadline that the thread had at the prune, even if the thread is shortened later.

What an older saver's prune has erased stays erased in a restore, as after any confirmed erase.

**Test.** `test_a_restore_repeats_deletes_but_no_prune`, `test_a_prune_does_not_prolong_a_thread` and `test_a_thread_without_its_heads_does_not_pass_for_a_new_one` in `sdk/python/tests/test_saver_rules.py`.

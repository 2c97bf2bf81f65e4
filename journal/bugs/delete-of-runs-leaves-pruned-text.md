# After a prune, a delete of all runs left their text

**Found by** a tester of the saver's fixes.

**How it showed.** A thread was pruned, and its latest run deleted. Once the emptied heads had expired, no delete of runs reached the first run's messages.

**Cause.** The delete counted emptied heads among those that still need a value.

**Fix.** It empties what the deleted heads share only with pruned ones. An erase would break a restore, whose backup may have those heads whole. The thread's marks go with its last whole head.

**Test.** `test_a_delete_leaves_no_text_that_only_pruned_checkpoints_lead_to` in `sdk/python/tests/test_saver_rules.py`.

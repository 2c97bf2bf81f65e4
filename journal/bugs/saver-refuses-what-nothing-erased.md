# The saver refused four things that no erase had touched

**How it showed.** A tester of the clients and connectors got `StaleEpochError` as a chain started a thread over, after a scratch thread in a graph that was given no config, at a fork in the copy of a pruned thread, and at a replay in a new conversation under a pruned one's id.

**Cause.** Only a node of a graph with a thread of its own could delete another and go on. A copy left out pruned parents. Emptied heads outlive a shortened thread, and were taken for the new conversation's.

**Fix.** [Visits](../thread-visits.md) settle the first two. A copy takes the emptied parents along. A replay passes over a head that was emptied before the conversation's first checkpoint was made.

**Test.** `test_a_chain_may_start_a_thread_over`, `test_a_scratch_thread_fails_no_graph_that_was_given_no_config`, `test_the_latest_checkpoint_is_forked_in_the_copy_of_a_pruned_thread` and `test_a_new_conversation_replays_where_a_pruned_one_has_ended` in `sdk/python/tests/test_saver_deletes.py`.

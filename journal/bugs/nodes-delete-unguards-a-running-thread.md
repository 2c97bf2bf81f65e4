# A node's delete took the guard from a graph that was running on that thread

**How it showed.** A tester of the clients and connectors had a node delete a thread on which a graph of the same run was at work. That graph saved the deleted messages.

**Cause.** The [fix for scratch threads](delete-of-another-thread-fails-a-run.md) had the whole run forget a thread that one of its nodes deleted.

**Fix.** Nothing is forgotten. Only graphs that are called after the delete begin a new [visit](../thread-visits.md).

**Test.** `test_a_nodes_delete_ends_a_graph_beside_it` and `test_one_inputs_delete_ends_another_that_waits_in_the_same_batch` in `sdk/python/tests/test_saver_deletes.py`.

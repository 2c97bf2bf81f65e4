# A helper saved a deleted thread's messages if its caller had inherited the config

**How it showed.** A tester of the clients and connectors deleted a thread during a run whose graph had its `thread_id` from a `RunnableLambda`. A helper graph then saved the messages in its own thread and in the store.

**Cause.** The [fix for scratch threads](delete-of-another-thread-fails-a-run.md) noted only a thread that the graph was given by hand.

**Fix.** Every graph begins in a [visit](../thread-visits.md) to the thread that it runs on, wherever it has the id from.

**Test.** `test_a_helper_ends_with_the_thread_that_its_caller_has_inherited` in `sdk/python/tests/test_saver_deletes.py`.

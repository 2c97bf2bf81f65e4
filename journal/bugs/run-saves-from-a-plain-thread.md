# A run saved an erased owner's data from a plain Python thread

**Found by** a tester of the listed bugs.

**How it showed.** A node read an item, its owner was erased, and the node saved a summary through a `ThreadPoolExecutor`.

**Cause.** A run is known by the context, which a thread does not inherit.

**Fix.** `ThreadPoolExecutor.submit` and `Thread.start` hand the run on. A job belongs to it for good, and a thread while the run is under way.
After that, a thread may be saving that run's summary, or be a worker that the first run happened to start. So its bare calls of the store stay guarded until it is 10 minutes old, and a graph that it calls is a new run.

**Not taken.** Holding every put outside a run to all the open runs of the process. That refuses a returning user because of a stranger's run, and misses a thread that outlives its run.
Copying the whole context would change what callback handlers get.

**Cost.** Two wrapped methods of the standard library. A thread keeps its run's notes in memory while it lives. A worker that a run has started is [held](worker-is-held-to-its-first-run.md) to that run for 10 minutes; one that loops inside a pool's job, for good.

**Queues.** Work that a run puts in a queue of the program's own is unguarded, as in another process. From store floor 7 an owner's erase [closes the owner](../closed-owners.md), which ends this for that erase. For clearings and narrower erases it is a stated limit. See `test_a_run_saves_nothing_for_an_erased_owner_through_an_older_worker`.
We tried to hold a put outside any run to the open runs that have read its owner. That refused the user who comes back in `test_no_summary_outlives_its_user_while_a_gateway_and_a_node_die`.

**No rule in the store can fix it.** Let a run read an owner, who is then erased, and let a worker put a text. In one program that is the run's summary, and in another the user's new words.
The store gets the same calls from the same threads in both, and must refuse the first and save the second. Only whatever carries the text between them knows, and a program may use a list, a pipe or a broker.

**Tests.** `test_a_run_saves_nothing_for_an_erased_owner_from_a_plain_thread`, and from `test_a_plain_thread_is_held_to_its_run` on in `test_runs.py`.

# A run saved an erased owner's data from a plain Python thread

**Found by** a tester of the listed bugs.

**How it showed.** A node read an item, its owner was erased, and the node saved a summary through a `ThreadPoolExecutor`.

**Cause.** A run is known by the context, which a thread does not inherit.

**Fix.** `ThreadPoolExecutor.submit` and `Thread.start` hand the run on. A job belongs to it for good, and a thread while the run is under way.
After that, a thread may be saving that run's summary, or be a worker that the first run happened to start. So its bare calls of the store stay guarded until it is 10 minutes old, and a graph that it calls is a new run.

**Not taken.** Holding every put outside a run to all the open runs of the process. That refuses a returning user because of a stranger's run, and misses a thread that outlives its run.
Copying the whole context would change what callback handlers get.

**Cost.** Two wrapped methods of the standard library. A thread keeps its run's notes in memory while it lives. A worker that a run has started is [held](worker-is-held-to-its-first-run.md) to that run for 10 minutes; one that loops inside a pool's job, for good.
Work that a run puts in a queue of the program's own is still unguarded, as in another process.

**Tests.** `test_a_run_saves_nothing_for_an_erased_owner_from_a_plain_thread`, and from `test_a_plain_thread_is_held_to_its_run` on in `test_runs.py`.

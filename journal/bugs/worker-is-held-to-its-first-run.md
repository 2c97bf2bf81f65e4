# A worker that a run has started is refused for a user who comes back

**Found by** a tester of [the fix for plain threads](run-saves-from-a-plain-thread.md), which has caused it.

**How it showed.** A run made a `multiprocessing.pool.ThreadPool`. An owner was erased, and a later run's put through that pool raised `StaleEpochError`.

**Cause.** A thread is held to the run that started it until it is 10 minutes old.

**Open.** The store sees the same calls from such a worker as from a thread that saves its run's summary late. To free it at the run's end, or [when it reads a queue](queue-frees-a-thread-from-its-run.md), saves that summary after an erase. So would freeing it once a later run has begun, which may be a stranger's. Only the queue knows whose job it is. So it refuses.

**Test.** `test_a_young_worker_that_a_run_has_started_saves_for_a_user_who_comes_back` is expected to fail.

An asyncio task that a listener starts is held likewise, and for good. `test_a_task_that_a_listener_has_started_saves_for_a_user_who_comes_back` is expected to fail.

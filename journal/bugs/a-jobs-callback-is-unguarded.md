# A job's callback saved for an erased owner

**Found by** a tester of [the fix for plain threads](run-saves-from-a-plain-thread.md).

**How it showed.** A run gave a pool a job, and saved in the future's `add_done_callback`. The owner was erased meanwhile, and the put passed.

**Cause.** The pool's thread calls the callback after the job, and so outside its run.

**Fix.** `Future.add_done_callback` hands on the run that calls it. A scheduler's callback starts other callers' jobs, so what a callback hands on counts as a thread does: it leaves the run after 10 minutes, and a graph that it calls after the run's end is a new run.

**Cost.** A third wrapped method of the standard library. For those 10 minutes, such a job's bare put is [refused](worker-is-held-to-its-first-run.md) for a user who has come back.

**Tests.** `test_a_jobs_callback_is_held_to_its_run`, `test_a_callbacks_graph_is_held_to_its_run_but_not_the_next_callers`.

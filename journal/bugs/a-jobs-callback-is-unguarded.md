# A job's callback saves for an erased owner

**Found by** a tester of [the fix for plain threads](run-saves-from-a-plain-thread.md).

**How it showed.** A run gave a pool a job, and saved in the future's `add_done_callback`. The owner was erased meanwhile, and the put passed.

**Cause.** The pool's thread calls the callback after the job, and so outside its run.

**Open.** To wrap `add_done_callback` would close it. But a scheduler's callback starts other callers' jobs, which would then belong to this run. That was not tried.

**Test.** `test_a_jobs_callback_is_held_to_its_run` is expected to fail.

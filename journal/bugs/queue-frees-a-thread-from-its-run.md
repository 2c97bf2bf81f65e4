# A thread that read a queue left its run

**Found by** a tester of [the fix for plain threads](run-saves-from-a-plain-thread.md).

**How it showed.** A run started a thread that waited on a `queue.Queue` for its summary. The run ended, the owner was erased, and the summary was saved.

**Cause.** A wrapper of `Queue.get` took whatever came from a queue for another's work.

**Fix.** That wrapper is gone.

**Cost.** A worker that a `queue.Queue` feeds is now [held to its first run](worker-is-held-to-its-first-run.md) like any other.

**Test.** `test_a_thread_that_takes_its_runs_text_from_a_queue_is_held_to_it`.

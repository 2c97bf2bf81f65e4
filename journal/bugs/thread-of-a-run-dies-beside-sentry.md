# Beside Sentry, a thread that a run started died at once

**Found by** a tester of [the fix for plain threads](run-saves-from-a-plain-thread.md), which had caused it.

**How it showed.** With Sentry set up before the connector was imported, each such thread raised `TypeError` in place of its work.

**Cause.** The connector replaced the thread's `run` with a function of no arguments. Sentry wraps `Thread.start` too, and calls `run` with the thread.

**Fix.** The function takes that argument.

**Test.** `test_a_runs_thread_runs_though_another_library_calls_its_run_as_a_method`.

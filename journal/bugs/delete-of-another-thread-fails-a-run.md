# The delete of another thread failed a run

**Found by** a tester of the connectors.

**How it showed.** A node ran a graph on a scratch thread and deleted that. The outer run raised `StaleEpochError`.

**Cause.** Each save was guarded by every thread that the run had read.

**Fix.** A save is guarded by its own thread, and those of the graphs that it is within. A put outside any graph is guarded by all that the run has not [itself deleted](../thread-visits.md). A node may use a scratch thread again that it has deleted.

**Cost.** None.

**Test.** `test_a_node_may_use_a_scratch_thread_and_delete_it` and `test_a_scratch_thread_takes_nothing_from_a_deleted_one` in `sdk/python/tests/test_saver_rules.py`.

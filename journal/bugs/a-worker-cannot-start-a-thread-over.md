# A worker cannot start over a thread that its guard's run has read

**Open.**

**Found by** a tester of the clients, who ran 1,240 orders of reads, deletes and saves in each language, once within a run and once across a handed guard. The guard let nothing pass that the run refuses.

**How it shows.** A request reads a thread and hands its guard to a worker. The worker deletes the thread to start over with a summary, and gets `StaleEpochError` for that. The run itself may do so.

**Cause.** The run's visits to threads are handed over as plain reads, and a run's own delete excuses only visits.

**Why it is not mended.** A run within a graph on that thread must be refused, and a guard does not say whether its run was. It needs a mark for that in both packages.

**Test.** `test_a_worker_starts_over_a_thread_that_its_guards_run_has_read`, which is expected to fail.

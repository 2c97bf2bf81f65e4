# A worker could not start over a thread that its guard's run has read

**Found by** a tester of the clients, who ran 1,240 orders of reads, deletes and saves in each language, once within a run and once across a handed guard. The guard let nothing pass that the run refuses.

**How it showed.** A request reads a thread and hands its guard to a worker. The worker deletes the thread to start over with a summary, and gets `StaleEpochError` for that. The run itself may do so.

**Cause.** The run's visits to threads were handed over as plain reads, and a run's own delete excuses only visits.

**Fix.** A guard lists in `visits` the reads of threads that its run's own delete would excuse: not those of a graph that the giver is within, nor of a batch's other inputs. The worker's delete moves those to its own epoch, unless another's delete or a re-key lies between. That costs one look for each. A guard of an earlier release has no such list, and binds as before.

**Tests.** `test_a_worker_starts_over_a_thread_that_its_guards_run_has_read`, `test_its_own_delete_excuses_nothing_else` and `a worker starts over a thread only if its guard's run could`.

# A run that had yet to read its thread saved in it after a delete

**Found by** a tester of the connectors.

**How it showed.** A run waited in a batch, or in a chain's first step. Its thread was deleted, and the run then saved its turn there.

**Cause.** A delete counts from the run's first read. A read tells how long ago the owner was erased, but not a namespace.

**Fix.** A process remembers its latest 1,024 deletes of threads, and a run that began before one counts from the epoch before it.

That left a delete by another process. From store floor 6 a get can ask for the last erase that covered its name, and a run does so at its first read of a thread.
The node dates that erase by its elapsed clock, [as it does an owner's](../run-guard.md#the-runs-start). If it may be younger than the run, the guard counts from before it.

**Not taken.** A record that the delete leaves behind would outlast it, and miss an operator's erase. The run's age in the put is wrong by the put's delay.
The age in every reply would need an index of all erases. The get says how far back it cares, so the shard reads only the evidence of that time.

**Cost.** One more get for each run and thread, unless the owner has had no erase since the last that this process made. A gateway answers a namespace's erase 50 ms later, so that a run which follows it is not in doubt.
On three nodes of one busy machine, none of 300 runs saved after a delete in their first step, and none of 550 that began at once after a delete was refused.

**Tests.** In `test_saver_rules.py`: `test_a_run_that_has_yet_to_read_its_thread_saves_nothing_after_a_delete`, its twin for another process, and `test_deletes_before_a_run_or_of_other_threads_do_not_fail_it`. `TestAGetTellsTheLastEraseOfItsName`.

It stayed open below floor 6, where no read tells when a namespace was erased. No binary of today serves there.

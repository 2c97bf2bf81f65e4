# A handed guard missed a delete from before its run's first read

**Found by** a tester of the guards.

**How it showed.** A request began, a thread was deleted, and the request then took its guard. The worker's turn began the thread anew.

**Cause.** The guard had only the epoch of the run's first read, and no request gives an owner's epoch at an earlier time. The run itself cannot look, since it does not know which threads its worker will use.

**Fix.** The guard also has the run's start on the wall clock, and an epoch that the owner had surely reached by then. The worker asks for the thread's last erase up to the guard's epoch, and compares its age with that of the run. Released workers ignore the field.

**Cost.** One more read for each thread of a worker, if the owner has had an erase. A delete that is closer to the start than the two clocks differ may be put on the wrong side. An exact rule needs a read that gives an epoch by its age, and so store version 8. `test_a_handed_guard_knows_of_that_delete_though_its_givers_clock_is_ahead` is expected to fail until then.

**Tests.** `test_a_handed_guard_knows_of_a_delete_before_its_runs_first_read` and `test_a_handed_guard_minds_no_delete_before_its_run`, and their like in `threads-of-a-run.test.js`.

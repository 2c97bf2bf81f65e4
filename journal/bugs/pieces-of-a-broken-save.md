# A delete of runs left the pieces of a save that broke off

**Found by** a tester of the fixes.

**How it showed.** A save of 8 MB ended after its first request. `delete_for_runs` succeeded, and that request's text stayed.

**Cause.** Only the record that names the pieces had the run's tag, and it comes last.

**Fix.** Pieces carry the tag too. Each later request of a save checks that the first one's first record is still whole.

**Tests.** `test_a_delete_of_runs_reaches_a_large_save_that_broke_off`.

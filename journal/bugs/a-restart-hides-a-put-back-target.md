# After a restart, a target that is put back goes unnoticed

**Found by** a tester of the operator's tools.

**How it showed.** After an erase and a rolling restart, the target was put back to before the erase. The status was still sound 40 s later, and a restore undid the erase.

**Cause.** A node looks every 2 s for its latest shipment, and every 2 minutes for the others. After a start it took whichever replica had looked last for the latest.

**Open.** No fix has been tried.

**Test.** `test_a_target_that_is_put_back_is_noticed_after_a_restart` is expected to fail.

# After a restart, delayed evidence is not watched

**Found by** a tester of fixes, from a limit that the fix's author had named.

**How it showed.** One shard could not write to the target, so its erase waited while another shard's later erase passed. A snapshot was taken, the fault ended, and the first erase was confirmed. After a rolling restart the target was put back to that snapshot. The status was still sound 20 s later, and a restore undid the erase. Without the restart, both failed as they should.

**Cause.** A node looks often only for its latest shipment. After a start, `Watch.LastShipped` dated each shipment by when its last note was logged, so a delayed one passed for older than it is.

**Fix.** A shipment's mark now holds the time at which it was written, and a node goes by that. `8f6e57b7` reads marks only by name. Its own marks have no time, so they are still dated by their notes.
The shard's own time is no help, since each put moves it. To look for every shard's shipment every 2 s would multiply the cost of an idle bucket.

**Cost.** None: a start reads the mark in place of the last run. If the write of the mark itself hangs, its time is early by as much, which is 30 s at most.

**Tests.** `test_a_put_back_target_is_noticed_after_a_restart_though_evidence_was_delayed`, `TestTheTargetDatesADelayedShipmentByItsArrival`.

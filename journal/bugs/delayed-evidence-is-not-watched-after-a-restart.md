# After a restart, delayed evidence is not watched (open)

**Found by** a tester of fixes, from a limit that the fix's author had named.

**How it showed.** One shard could not write to the target, so its erase waited while another shard's later erase passed. A snapshot was taken, the fault ended, and the first erase was confirmed. After a rolling restart the target was put back to that snapshot. The status was still sound 20 s later, and a restore undid the erase. Without the restart, both failed as they should.

**Cause.** A node looks often only for its latest shipment. After a start, `Watch.LastShipped` dates each shipment by when its last note was logged, so a delayed one passes for older than it is.

**Why it is open.** Neither the shard's state nor its evidence says when a shipment was made, and to add that changes a stored form. The shard's own time is no help, since each put moves it. To look for every shard's shipment every 2 s would multiply the cost of an idle bucket. No fix has been built. One is to keep the time of the entry that logs a shipment, from the next store version on.

**Test.** `test_a_put_back_target_is_noticed_after_a_restart_though_evidence_was_delayed`, which is expected to fail.

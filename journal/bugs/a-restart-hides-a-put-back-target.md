# After a restart, a target that is put back goes unnoticed

**Found by** a tester of the operator's tools.

**How it showed.** After an erase and a rolling restart, the target was put back to before the erase. The status was still sound 40 s later, and a restore undid the erase.

**Cause.** A node looks every 2 s for its latest shipment, and every 2 minutes for the others. After a start it took whichever replica had looked last for the latest.

**Fix.** A replica that learns of a shipment only from its log, as after a start or a move, reads the time of its last note at the target. It becomes the latest only if that is no earlier than the node's latest so far. To keep that time in the shard's state would have changed a stored form, and the time of the last erase leaves out shortened deadlines.

**Cost.** One more read in such a look, and a listing if the last shipment had several notes. Notes are compared by when they were logged, so one that an outage had delayed can lose to an earlier shipment.

**Test.** `test_a_target_that_is_put_back_is_noticed_after_a_restart` and `TestTheTargetDatesTheLastShipment`.

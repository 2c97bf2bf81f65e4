# The feed lacked the erases that a repair keeps

**Found by** a tester of the core.

**How it showed.** A shard was repaired from a survivor that had missed an erase. The erase held, but the feed never showed it.

**Cause.** The repair added nothing to the ledger, and a note had neither the reference nor the key.

**Fix.** From store floor 8 an erase's note has both, and the repair's first entry adds it to the ledger under its own time. A reference names nobody, so it may lie at the target. A cursor from before a repair is still refused.

Version 7 allowed no fix: a new erase would take a new epoch, the owners' evidence is not stored by time, and notes in the survivor's memory would go with its lead.

**Tests.** `TestTheFeedHasTheErasesThatARepairKeeps`, `test_the_feed_has_the_erases_that_a_repair_keeps`, and the simulator.

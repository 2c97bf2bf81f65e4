# The time of an old restore gets the new meaning

**How it showed.** A tester of the fixes to restores had nodes of `8f6e57b7` make a restore. This build's command said "It has every write that was confirmed before T", and 39 such puts were missing. After an upgrade of those nodes, `lethe backup status` said the same.

**Cause.** That release stores the time of its most advanced shard in `last_write`. This build stores that of the least advanced in the same field, and nothing says which of the two has planned a restore.

**Open.** A mark would be a new field in the control group's log, which a replica of that release drops. So it needs store version 8. To hide a mark in the time's last digits was rejected: `--until` gives round times in both builds.

**Test.** `test_no_status_vouches_for_a_time_that_the_first_release_has_reported`, which is expected to fail.

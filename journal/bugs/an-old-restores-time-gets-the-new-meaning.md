# The time of an old restore gets the new meaning

**How it showed.** A tester of the fixes to restores had nodes of `8f6e57b7` make a restore. This build's command said "It has every write that was confirmed before T", and 39 such puts were missing. After an upgrade of those nodes, `lethe backup status` said the same.

**Cause.** That release stores the time of its most advanced shard in `last_write`. This build stores that of the least advanced in the same field, and nothing says which of the two has planned a restore.

**Fix.** A restore that is planned at store floor 8 is marked `proven`, since no older binary can lead then. Of any other, the status and the command give only the backup's time, which holds whoever planned it.
That also gives up the true times of `623c70bf`, which nothing tells from the false ones. To hide a mark in the time's last digits was rejected: `--until` gives round times in both builds.

**Test.** `test_no_status_vouches_for_a_time_that_the_first_release_has_reported`.

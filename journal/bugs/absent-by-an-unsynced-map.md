# A node was cleared of a shard by a map that it had not synced

**How it showed.** By reading, and then in a test with a stalled disk. A node told a leader that it had nothing of a shard, and never would.
A crash could take back the map that said so. A late map would then have it open a replica, which a deposed leader could fill with
rows whose purge was confirmed. The test shows the early claim, not those rows.

**Cause.** A view is saved without a sync, and the claim went by the view in memory.

**Fix.** That kind of claim leaves after a sync.

**Cost.** One sync for each such claim, of which a move needs few.

**Test.** `TestANodeIsNotClearedByAMapThatItHasNotSynced` in `internal/node`.

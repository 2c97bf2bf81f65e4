# The feed lacks the erases that a repair keeps

**Found by** a tester of the core.

**How it shows.** A shard was repaired from a survivor that had missed an erase. The erase held, but the feed never showed it.

**Cause.** `adoptErases` adds nothing to the ledger.

**Open.** That changes what an entry does, and so needs a new store version.

**Test.** `test_the_feed_has_the_erases_that_a_repair_keeps` is expected to fail.

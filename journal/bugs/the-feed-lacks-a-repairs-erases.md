# The feed lacks the erases that a repair keeps

**Found by** a tester of the core.

**How it shows.** A shard was repaired from a survivor that had missed an erase. The erase held, but the feed never showed it.

**Cause.** `adoptErases` adds nothing to the ledger.

**Open.** It needs store version 8, in which the repair's entry adds each adopted erase to the ledger. Its reference and its key's name are lost, unless the note gains them too. These ways do not work on version 7:

| Way | Why not |
|---|---|
| Log each erase again | A note has only hashes, and a new erase would take a new epoch. |
| Have the feed read the owners' evidence | That is stored by owner and not by time, so each page would scan the shard. |
| Keep the missed notes in the survivor's memory | They would go with its lead, and a reader would see the feed change. |

The feed does report a gap at each repair.

**Test.** `test_the_feed_has_the_erases_that_a_repair_keeps` is expected to fail.

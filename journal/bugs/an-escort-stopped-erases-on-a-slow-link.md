# An escort stopped a shard's erases on a slow link

**Found by** a tester of the fixes to repairs.

**How it showed.** At 300 KB/s to S3, one batch of 7.5 MB with an erase stopped all erases of its shard for good. One of 1.5 MB stopped them for 7 s. Store version 7 confirmed them at once.

**Cause.** A journal has one order, and its next shipment had the [escort](../escorts.md). That upload was given up after 30 s, and each new try was the same.

**Fix.** If a shipment with over 4 KB of escorts ([at first 64 KB](overtaking-an-escort-stalled-erases-and-lost-a-move.md)) has not arrived after 1.5 s, its notes go again with at most that much. So do the next ones until the upload has ended, and their erases wait for increments as in version 7.
The overtaken shipment confirms nothing. If it lands, it is like a former leader's.

**Cost.** Such a move is whole only if that upload or the increments arrive.

**The same elsewhere.** Escorts filled a target without increments, which had no reserve: at 24 MB erases stopped after 214 moves of 100 KB. From floor 8 every target has one.
And a key of escorts that could not be read stopped erases too. They now go without.

**Tests.** `TestErasesOvertakeAnEscortThatIsSlowToArrive`, `TestATargetWithoutIncrementsKeepsRoomThatEscortsCannotFill` and `TestErasesGoOnThoughTheKeyOfEscortsCannotBeRead`.

# Shedding the commit log overtook a commit, and lost its entry

**Found by.** The fixer of full disks, in one of three runs of large touches beside a nearly full follower, on crowded cores.

**How it showed.** The follower stopped with `the store is corrupt: that part of the commit log has been removed`.

**Cause.** A commit appends its bytes to the log, and then indexes them. If the file was cut and shed in between, shedding found no entry in it, and deleted it.
It drains first, but that takes no lock when nothing seems to wait. A purge sheds the newest file, and so does a full disk, so only they come this close.
The cause was found by reading, as the only way to that message. The test forces that order, and loses the entry without the fix.

**Fix.** Shedding waits for the commit under way before it looks at a file. That costs one lock for each file.

**Test.** `TestSheddingWaitsForACommitThatIsUnderWay`.

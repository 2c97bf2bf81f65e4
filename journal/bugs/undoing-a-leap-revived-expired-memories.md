# The restore that undoes a leap of the clocks revived expired memories

**Found by** a tester of [that fix](../leaps-of-the-clocks.md), which had caused it.

**How it showed.** A node ran 30 days ahead, and a memory and a thread were given one second to live. They ran out, and the restore brought them back.
Also, a cluster was stopped for an hour and took a backup afterwards. A node whose clock was a minute behind could restore that by name, and served an expired memory.

**Cause.** The restore capped the times of the notes, but not their deadlines. And any recent leap excused evidence from the future, even one from before the backup.

**Fix.** The pulse lists the leaps, and only those after the backup count. A note's deadline moves back by those before it.

**Cost.** A leap includes the time for which the cluster was truly stopped, and up to 15 s more. Such a deadline comes earlier by that much.

**What remains.** A true stop after the backup, and a restore with clocks that are behind by less than that stop, give the same target and the same clock readings as a false leap and right clocks.
Nothing but [the operator's word](named-backup-excuses-slow-clocks.md) tells them apart.

**Tests.** `TestWhatWasShortenedAndRanOutAfterALeapStaysOut` and `TestAStopBeforeTheBackupExcusesNoClockThatIsBehind`.

# An escort spoiled a conversation, and left out an import

**Found by** a tester of the fixes to repairs, and by three tests of the saver.

**How it showed.** A user chatted, and erased another memory. After a repair, or a restore without increments, every read and turn of the conversation raised `NotFoundError`. Store version 7 gave an earlier state that worked.
And after an import into a new namespace and the erase of the old one, a plain restore had the memories under neither name. Version 7 had them.

**Cause.** An [escort](../escorts.md) has only the last seconds. A checkpoint of the saver is a chain of records, so the latest one lacked its beginning.
An escort also passed over imported lines, but counted as whole, so that the erase no longer waited for their increments.

**Fix.** An escort passes over both kinds, and then does not count as whole. So they fare as in version 7.

| Way not taken | Why not |
|---|---|
| Take no escort that leaves a gap | It tears the moves of every owner who has written since the backup. |
| Leave out all threads | A handle's threads bear gaps, and their compactions need the escort. A pruned record is in no thread. |
| Send all of a conversation since the backup | Each erase would cost up to 2 MB, and repairs would soon be refused. |

**Cost.** An erase just after a turn or an import waits for a parcel again.

**Tests.** `TestNoEscortLeavesAHoleInAConversation` and `TestAnEraseWaitsForTheIncrementsOfWhatNoEscortTakes`.

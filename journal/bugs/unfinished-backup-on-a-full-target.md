# An unfinished backup stayed on a target that another program kept full

**Found by.** It was on the list of known issues without a test.

**How it showed.** Its finished parts outlasted the retention.

**Cause.** They could go only after a mark had been written against a late seal, and that needs room.

**Fix.** From store floor 6 each part has an object `wanted`. The deleter removes it and then looks for a manifest. A seal writes its manifest and then looks for `wanted`. So one sees the other, and the deleter writes nothing. It costs one small object for each part.

**Test.** `TestAnUnfinishedBackupLeavesATargetThatStaysFull` and `TestALateSealDeletesNoOtherBackupThoughNoMarkCouldBeWritten`.

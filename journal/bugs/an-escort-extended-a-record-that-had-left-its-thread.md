# An escort extended a record that had left its thread

**Found by** a tester of the fixes to repairs, who held restores against lists of the lost cluster.

**How it showed.** A record left its thread, and got 40 s. After a repair, or a restore without increments, its older value lived for an hour.

**Cause.** A restored record stayed in its thread if the backup's deadline was sooner than its own, since the thread could end no later than that. But an [escort](../escorts.md) brings the thread a later deadline.

**Fix.** For an owner who has an escort, a record stays in its thread only if no note shows that it has left.

**Tests.** `TestARestoresEscortExtendsNoRecordThatHasLeftItsThread` and `TestARepairsEscortExtendsNoRecordThatHasLeftItsThread`.

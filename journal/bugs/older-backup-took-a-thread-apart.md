# A restore of an older backup took a sound thread apart

**Found by** the model test of [the fix for mended threads](restore-takes-a-mended-thread-apart.md), in 9 of 1,600 histories. It needs no re-key.

**How it showed.** A thread was shortened between two backups, and extended after the second. The newer was restored, and then the older. Each record had the right deadline, but as its own, so no put prolonged it.

**Cause.** A record's deadline was followed up to the newer backup, and that of its thread only at the end of the era. So the two seemed to differ there.

**Fix.** Both go through the notes together.

**Test.** `shard.TestARestoreOfAnOlderBackupKeepsAThreadWholeThatTheNewerHadShortened`.

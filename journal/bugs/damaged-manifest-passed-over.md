# A restore took an older backup when the newest one's manifest was damaged

**Found by** a tester of the operator's tools, by reading.

**How it showed.** In a test with one byte cut off the newest manifest, a restore took the backup before, without an error.

**Cause.** The list of backups calls one incomplete whether its manifest was never written or is damaged.

**Fix.** The choice of the newest backup refuses at a damaged manifest, and names it. A missing one or a placeholder is still passed over, since an unfinished backup looks so.

**Test.** `TestADamagedManifestIsNotPassedOverUnasked`.

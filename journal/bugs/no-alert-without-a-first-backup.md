# `LetheBackupLate` stays silent if no backup has ever completed

**Found by** a tester of the operator's tools. With a retention of two periods, backups failed for 18 and no alert was pending.

**Cause.** The age counts from the oldest listed try, which is deleted at its retention.

**Fix.** From store floor 6 the control group remembers the first try until a backup is complete, and the age counts from that.

**Test.** `TestTheFirstTryIsRememberedUntilABackupIsComplete`.

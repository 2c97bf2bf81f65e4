# `LetheBackupLate` stays silent if no backup has ever completed

**Found by** a tester of the operator's tools. With a retention of two periods, backups failed for 18 and no alert was pending.

**Cause.** The age counts from the oldest listed try, which is deleted at its retention.

**Open.** No fix was tried, and there is no test yet. The control group could remember the first try.

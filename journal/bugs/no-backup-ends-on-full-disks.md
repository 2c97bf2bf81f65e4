# No backup ends on full disks beside touches

**Open.**

**Found by** a reader of the documents, which called it a limit.

**Cause.** A backup's snapshot keeps the garbage of touches and renewals. Once those have had no room for 2 s it is cancelled, and it begins again from the start.

**Not tried.** Room that is kept back for it. The garbage grows with the backup's length, so no fixed reserve is enough. A backup would have to go on from a new snapshot.

**Test.** `TestABackupEndsOnFullDisksBesideTouches` is expected to fail.

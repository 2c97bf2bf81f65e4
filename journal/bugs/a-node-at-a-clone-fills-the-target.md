# A node at a clone filled the target with backups

**How it showed.** A tester of the fixes to restores led two nodes of five to a clone. The cluster took six backups in 90 s, which filled a small target. Even after both nodes were back, a restore lacked 778 puts. One node of three was enough to fill it.

**Causes.** A node that had given way still sent its copies of the changes to the clone. Each time a corroborator missed them, it noted a lapse at the true target, so every new backup had one.
Two nodes at one clone often kept each other from being outvoted, since any corroborator that found a parcel ended the count. And a backup that had gone in part to the clone kept its room for a whole retention.

**Fix.** An outvoted node still disputes a miss, but asks for no lapse. The count goes on past a corroborator that finds a parcel. The control group's leader deletes the parts of the backup that it gives up.

**What was rejected.** To look for room first: a bucket does not say how much it has. And to back up only if a plan shows a gap: the lapse would stay, and the status would fail until the next backup.

**Left.** A clone still costs one or two backups, and one more when its node returns or restarts. If the nodes are split in halves, the side without the control group's leader keeps the parts of each try.

**Tests.** `TestNodesThatStayAtACloneCostAtMostTwoBackups` and `TestABackupThatWentInPartToACloneFreesItsRoomForTheNext` in `internal/node`.

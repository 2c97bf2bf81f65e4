# A backup took the reserve of erases

**How it showed.** A tester of backups filled the target with increments, and let a backup of 48 small shards come due. After 57 erases, the rest got `outcome_unknown` for good.

**Cause.** Evidence that does not fit deletes the whole reserve. Only increments and patches then kept away, and the backup's parts took the room.

**Fix.** While the reserve is spent, backups and bundles wait too. The API keys draw on it, as evidence does. Without increments nothing fills the reserve again, so there a backup does not ask.

**Cost.** One more read for each chunk. A target that is full, and holds only its last backup, must be enlarged or emptied, even if the next backup would have fitted into the reserve.

**Tests.** `TestABackupLeavesTheReserveToErases`, `TestASpentReserveStopsNoBackupWithoutIncrements`.

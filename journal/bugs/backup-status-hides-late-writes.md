# The backup status was sound while writes could not reach the target

**How it showed.** A tester of backups filled a target. `lethe backup status` exited with 0 for a moment after each order, and for up to 2 minutes if the shard had gone idle.

**Causes.** The status counted a shard's problem only once the shard had reported the latest order. And an idle leader was woken to report after the groups' tick, and went back to sleep before the next.

**Fix.** A shard's problem stands until the shard reports otherwise. A leader sleeps only until its writes would be late, and not at all with a gap or a dispute, so `CheckSleepers` now guards that too.

**Cost.** The problem of a shard's former job shows until the shard has taken the next order.

**Tests.** `TestTheStatusKeepsItsProblemThroughAnOrder` and `TestAnIdleShardReportsThatItsWritesAreLate` in `internal/node`.

# `lethe backup status` exited with 0 while backups failed or erases waited

**How it showed.** The target had no room for the next backup, or one node had lost the share. Refused erases pointed to the status, which exited with 0.

**Cause.** `problem` held only the failures of the control group's leader. A shard's failed part went to `waiting_for` alone, and a failed shipment nowhere.

**Fix.** A leader whose evidence has waited for 3 s says so in its report, and `problem` takes in the shards' problems. The control group ignores
a report whose index has not risen, so each change is logged as an empty entry first. No format changes.

**Cost.** At most one such entry every 3 s for a shard in trouble. A leader that runs an older binary still reports no shipment.

**Test.** `TestTheStatusShowsAShardsTroubleWithTheTarget` in `internal/node`.

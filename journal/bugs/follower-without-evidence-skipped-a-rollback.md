# A follower that alone lacked an erase's evidence skipped the rollback

**How it showed.** A tester of the core removed one key of evidence from a stopped follower, with valid checksums, and rolled a re-key back. After a further re-key and an erase, that node came to lead, and listed the erased record under its rolled-back name.

**Cause.** Its own audit found a gap, so it ignored the logged order to restore, and every later re-key. Only the hourly digest would have stopped it.

**Fix.** A leader logs that order only if it has no gap. So a replica that has one has diverged, and stops as damaged.

**Tests.** `shard.TestAFollowerThatAloneLacksEvidenceStopsAtTheRollback`.

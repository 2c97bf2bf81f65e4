# A repair during a re-key's check left it stuck

**Found by** a tester of the core.

**How it showed.** The survivor lacked the put that had ended a collision, and found that after the move was ordered. The re-key stayed `preparing`, and then `rolling_back`.

**Cause.** A repair accepts a survivor that is one step behind, though it may never be ready for that step.

**Fix.** From store floor 8 the control group then rolls the re-key back, and says why. The shard goes from its check straight to the end of the rollback, so that all shards have one history of names. The re-key was never past `preparing`, so the rollback waits for no lease. One that is stuck at floor 7 ends with the raise.

To refuse the repair would leave the shard to a restore, and to drop the row would lose it.

**Tests.** `TestACollisionAfterTheOrderToMoveRollsARekeyBack`, `TestAShardWithACollisionFollowsTheRollbackOfTheOthers`, `test_a_rekey_ends_though_a_repair_brings_a_collision_back`.

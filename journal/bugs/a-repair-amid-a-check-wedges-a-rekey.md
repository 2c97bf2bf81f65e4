# A repair during a re-key's check leaves it stuck

**Found by** a tester of the core.

**How it shows.** The survivor lacked the put that had ended a collision, and found that after the move was ordered. The re-key stayed `preparing`, and then `rolling_back`.

**Cause.** A repair accepts a survivor that is one step behind, though it may never be ready for that step.

**Open.** No fix has been tried. A shard could go from its check straight to the end of a rollback.

**Test.** `test_a_rekey_ends_though_a_repair_brings_a_collision_back` is expected to fail.

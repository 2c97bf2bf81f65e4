# A standby at floor 6 restored a stale copy

**How it showed.** A tester of mixed versions had an empty cluster run version 7 at floor 6. It restored a former copy of a floor-7 target without `--lost-at`, and served a memory whose erase had been confirmed.

**Cause.** A restore is planned by the rules of the new cluster's floor, and floor 6 asks no questions. The backup's floor was compared only with the nodes' binaries.

**Fix.** The leader refuses a plan from above its floor before it logs it, and names the raise. That also covers every other step of a restore that goes by the floor.

**Cost.** Such a standby needs one more command, which is quick in an empty cluster.

**Test.** `TestAClusterRestoresNoBackupFromAboveItsFloor`.

# A policy of version 3 held up each start

**How it showed.** After 23 nested re-keys, a policy that version 3 had accepted cost about a second for each shard whenever a node started.

**Cause.** Its meaning is the answer of a census that can take exponential time, and that answer was kept only in memory.

**Fix.** From store floor 4 a shard stores it with its rules. That adds a few numbers for each such policy.

**Still open.** At floor 3 the stored rules must equal those of a version 3 replica, and the census must give the answers that it always has.

**Tests.** `TestAPolicyOfVersion3TakesNoCensusAtAStart`, `TestAStoredCensusCapsWhatItDid`. `TestAPolicyOfVersion3TakesNoCensusAtAStartAtFloor3` is expected to fail.

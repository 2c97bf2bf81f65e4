# A node panicked when a waiting look met an emptied replica

**How it showed.** The simulator found it, in harsh seed 1002301751. A leader queued a look at a request's rows, lost its lead, and began to install a snapshot before the look ran.

**Cause.** The weighing of touches had split the test of whether a shard holds an owner from that of its store version. Only the second had allowed for a replica with no rules.

**Fix.** `MayLookAt` asks whether the replica is founded. It costs nothing.

**Test.** `TestAnEmptyReplicaIsNotLookedAt`, and that seed. It was not seen on real processes.

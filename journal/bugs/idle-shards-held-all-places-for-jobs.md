# Idle shards held all places for jobs, and followers stopped applying

**Who found it.** A tester of replication.

**How it showed.** After a burst of small puts to many shards, a follower never applied a put of 20 KB. With two such followers the shard took no more writes.

**Cause.** In a busy turn a shard joined the line for a job. In a calm one it applied its entries on the loop, and stayed in the line. It was later given a place,
had no entry, and so never passed that on.

**Fix.** Each `Prepare` decides anew whether the shard is in the line. Whenever a node's loop runs dry, the simulator checks that no shard holds a place without a job,
or waits while one is free. With the bug put back, 340 seeds did not reach it, so the unit test is what guards it.

**Cost.** None.

**Test.** `TestAShardThatHasAppliedOnTheLoopGetsNoPlace` in `internal/node/apply`.

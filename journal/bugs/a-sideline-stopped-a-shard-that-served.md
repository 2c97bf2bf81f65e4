# A sideline stopped a shard whose third voter could not rejoin

**Found by** a tester of the fix for [half-alive nodes](half-alive-node-was-never-sidelined.md). No release has this bug.

**How it showed.** Node 4 came to reach only node 5, and node 6 rebooted within 2 s. The shard on all three stopped until the cut was mended, though nodes 4 and 5 reached each other.

**Cause.** Nodes 5 and 6 were well and answered each other, so node 4 was taken for needless and sidelined. But node 6 waited for node 4 in order to rejoin, and a replica that is rejoining settles no order.

**Fix.** A node is also needed in a shard if a fellow reports that it waits for that node, or that it is behind there. Nodes of store version 7 report both already.

**Tests.** `TestANodeIsNotSidelinedFromAShardWhoseThirdVoterCannotRejoin` and `TestANodeIsNeededWhereAFellowIsBehind`.

# A limit: two nodes of a larger cluster stop serving for want of a third clock

**Found by** a tester of the core.

**How it showed.** Two of four nodes were killed, and half the shards went on. Once the other two had been restarted, none served until a third node returned.

**Cause.** A node needs three clocks that agree, or a majority of all its peers'. A silent peer's sample counts for 10 minutes, and is lost at a restart.

**What was tried.** With `enoughClocks` at 2 the test passes, and that is all that a cluster of three has with one node down. It was not kept. A node that starts would believe the first peer that answers,
so in a large cluster two clocks that are wrong together, as on one host, would stamp and sweep by their time. Today the others outvote them, and `TestThreeClocksDoWhileMostPeersAreSilent` holds that.
An outage of some shards, in a cluster that has lost all but two nodes, is the smaller harm. The refusal now says to check that the peers are up.

**Test.** `TestTwoNodesOfFourWaitForAThirdClock` holds the refusal and the recovery.

# Two nodes of a larger cluster stopped serving for want of a third clock

**Found by** a tester of the core.

**How it showed.** Two of four nodes were killed, and half the shards went on. Once the other two had been restarted, none served until a third node returned.

**Cause.** A node needed three clocks that agree, or a majority of all its peers'. A silent peer's sample counts for 10 minutes, and is lost at a restart.

**The first try** set `enoughClocks` to 2, and was not kept. A node that starts would believe the first peer that answers, so two clocks that are wrong together, as on one host,
would stamp and sweep by their time before the others could outvote them. The bug was then called a limit, and its test was turned round.

**Fix.** Only one clock may be wild, so two that agree are enough, as in a cluster of three. A node that has just started first gives the others 10 s, counted from when the second agrees.
A node that has a time keeps it on two clocks' word, but takes no other from them.

**Cost.** Two nodes of four or more whose clocks are wrong together, and that start while they reach no third, now serve by that time. That is outside the fault model, and a cluster of three has always done so.

**What has no fix.** With TLS, let one of three nodes be down, and another start with its clock past the certificates. It hears one peer, whose certificate has expired by its own clock and who says that it is earlier.
It hears just the same if its own clock is right and the peer's is the one wild one. Then both certificates have expired, and it must take no entries. `TestANodeWhoseClockIsPastTheCertificatesCountsAsDown` holds the refusal and the recovery.

**Tests.** `TestAShardsMajorityServesThoughNoThirdClockIsUp`, which is back as it was, `TestTwoClocksOfFiveDoOnlyIfNoOthersAnswer` and `test_two_nodes_of_four_serve_their_shards_after_a_restart`.

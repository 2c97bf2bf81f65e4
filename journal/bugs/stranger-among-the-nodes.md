# A restarted gateway served another cluster

**Found by** a tester of the operator's tools.

**How it showed.** A removed founder's address was reused for a cluster of one, and stayed in a gateway's `--nodes`. In 7 of 20 restarts the gateway called live memories missing. With TLS it never did.

**Cause.** A client stores nothing, so it took the cluster of the first node that answered.

**Fix.** Without TLS, `Dial` also asks each given address that the first cluster does not list. It goes by most of them, and refuses at a tie.

**Not taken.** To refuse at any disagreement would keep a joined node down for one stale address.

**Cost.** None if all the addresses are members'. Otherwise one more request for each, and 500 ms at a start if one of those is silent.

**Limit.** A stranger that alone answers is believed: the client then has just what it would have if that were its cluster.

**Test.** `TestAClientTakesNoStrangerAmongItsNodesForItsCluster`.

# A restarted gateway served another cluster

**Found by** a tester of the operator's tools.

**How it showed.** A removed founder's address was reused for a cluster of one, and stayed in a gateway's `--nodes`. In 7 of 20 restarts the gateway called live memories missing. With TLS it never did.

**Cause.** A client stores nothing, so it took the cluster of the first node that answered.

**Fix.** Without TLS, `Dial` asks each of the given addresses, until over half agree. It goes by most, and refuses at a tie. A silent one counts for each cluster that lists it.

**What failed.** At first an address that the first cluster listed was not asked, and a silent one counted for no other. The promise check's author showed a stranger taken, and a gateway that exited beside one dead node. Next, nobody was asked if the first cluster listed every address, and the same author showed a stranger with two dead members taken in 24 of 40 starts.

**Not taken.** To refuse at any disagreement would keep a joined node down for one stale address.

**Cost.** At a start, one more connection and request for each address, and 500 ms if half of them are silent.

**Since then** a cluster must have over half of the addresses, and [the rest get time to answer](gateway-took-the-cluster-with-more-addresses.md).

**Tests.** `TestAClientTakesNoStrangerAmongItsNodesForItsCluster` and `TestAClientTakesNoStrangerThatListsAllItsNodes`.

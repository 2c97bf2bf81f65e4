# A restarted gateway served another cluster

**Found by** a tester of the operator's tools.

**How it showed.** A removed founder's address was reused for a cluster of one, and stayed in a gateway's `--nodes`. In 7 of 20 restarts the gateway called live memories missing. With TLS it never did.

**Cause.** A client stores nothing, so it took the cluster of the first node that answered.

**Fix.** Without TLS, and unless that cluster lists all the given addresses, `Dial` asks each of them. It goes by most, and refuses at a tie. A silent one counts for each cluster that lists it.

**What failed.** At first an address that the first cluster listed was not asked, and a silent one counted for no other. The promise check's author showed a stranger taken, and a gateway that exited beside one dead node.

**Not taken.** To refuse at any disagreement would keep a joined node down for one stale address.

**Cost.** None if all the addresses are members'. Otherwise one more request for each, and 500 ms at a start if one is silent. A joined node does not start at a tie either.

**Still open.** A stranger that alone answers is believed. The client then has just what it would have if that were its cluster and the other addresses were stale, and must start in that case.
`TestAClientTakesNoStrangerThatAloneAnswers` is expected to fail. A stranger that is listed under two names counts twice, and one whose map has all the given addresses is not questioned. Those two have no test, and asking always would mend the second.

**Test.** `TestAClientTakesNoStrangerAmongItsNodesForItsCluster`.

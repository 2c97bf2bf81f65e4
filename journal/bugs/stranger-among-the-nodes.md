# A restarted gateway served another cluster

**Found by** a tester of the operator's tools. **This bug is open.**

**How it showed.** A removed founder's address was reused for a cluster of one, and stayed in a gateway's `--nodes`. In 7 of 20 restarts the gateway called live memories missing. With TLS it never did.

**Cause.** A client stores nothing, so it takes the cluster of the first node that answers.

**Not tried yet.** It could ask all its nodes, and refuse to start if they disagree. Each start would then wait for a silent one, and a stranger that alone answers would still be believed.

**Test.** `TestAClientTakesNoStrangerAmongItsNodesForItsCluster` is expected to fail.

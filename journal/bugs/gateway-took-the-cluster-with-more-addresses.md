# A gateway took another cluster, since that had more of its addresses

**Who found it.** A tester of the known issues.

**How it showed.** Two of three listed addresses had passed to another cluster. An erase got 200, left the memory live, and erased that owner in the other cluster.

**Cause.** A client took the first cluster to answer at over half of its addresses, even beside another's answer.

**Fix.** Without a cluster's id it waits for all addresses, for up to half a second. If two clusters answer, it refuses and names `--cluster`. If only the stranger answers, nothing but that id or TLS can tell.

**Cost.** One reused address stops a start until it is taken off the list. One silent address slows a start by half a second.

**Test.** `TestAClientTakesNoStrangerAmongItsNodesForItsCluster`. It used to demand the cluster with more addresses, which a client cannot tell from this case.

# A gateway took another cluster, since that had more of its addresses

**Who found it.** A tester of the known issues.

**How it showed.** Two of three listed addresses had passed to another cluster. An erase got 200, left the memory live, and erased that owner in the other cluster.

**Cause.** A client took the first cluster to answer at over half of its addresses, even beside another's answer.

**Fix.** Without a cluster's id it waits for all addresses, for up to half a second. If two clusters answer, it refuses and names `--cluster`.
That still took a stranger with most addresses while the own cluster was silent. So now a cluster must answer at each address, or list it as a member's, which a removed node's stays.
A stranger that has had a member at every address of the list is all that the list describes, and only the id or TLS can tell.

**Cost.** Without TLS or the id, one reused address stops a start until it is taken off the list. So does the former address of a node that has moved, or that of one which has yet to join: the client sees the same as beside its own silent cluster. One silent address slows a start by half a second.

**Tests.** `TestAClientTakesNoStrangerThatHasAllButASilentAddress` and `TestAClientTakesNoStrangerAmongItsNodesForItsCluster`. The second used to demand the cluster with more addresses, which a client cannot tell from this case.

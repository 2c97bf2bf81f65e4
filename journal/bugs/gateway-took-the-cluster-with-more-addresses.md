# A gateway took another cluster, since that had more of its addresses

**Who found it.** A tester of the known issues.

**How it showed.** Two of three listed addresses had passed to another cluster. An erase got 200, left the memory live, and erased that owner in the other cluster.

**Cause.** A client took the first cluster to answer at over half of its addresses, even beside another's answer.

**Fix.** Without a cluster's id it waits for all addresses, for up to half a second. If two clusters answer, it refuses and names `--cluster`.
That still took a stranger with most addresses while the own cluster was slow. So now only a cluster with all addresses is taken that soon. One with over half is taken once the rest have had their whole dial, or half of the caller's time.

**Cost.** Without TLS or the id, one reused address stops a start until it is taken off the list. A silent member slows a start by half a second, and any other silent address by up to 10 s.

**Version 7 demands all addresses.** A stranger at most of them was still taken if the own cluster was down throughout. We had tried this rule before, and undid it, since the address of a node that had moved, or had yet to join, stops every start.
But the client sees the same in both cases, and one of them erases in the wrong cluster. The refusal shows the id to give. A joining node passes over its own address.
If a stranger answers at or lists every address, the client sees exactly what its own cluster would show, and only the id or TLS can tell.

**Tests.** `TestAClientWaitsForItsOwnClusterBesideAStrangerWithMoreAddresses`, `TestAClientNeedsItsClustersIDBesideAnAddressThatIsNoMembers` and `TestAClientTakesNoStrangerAmongItsNodesForItsCluster`. The last used to demand the cluster with more addresses, which a client cannot tell from this case. `TestAClientTakesNoStrangerThatHasAllButASilentAddress` has the silent case.

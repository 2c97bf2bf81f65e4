# A gateway took another cluster, since that had more of its addresses

**Who found it.** A tester of the known issues.

**How it showed.** Two of three listed addresses had passed to another cluster. An erase got 200, left the memory live, and erased that owner in the other cluster.

**Cause.** A client took the first cluster to answer at over half of its addresses, even beside another's answer.

**Fix.** Without a cluster's id it waits for all addresses, for up to half a second. If two clusters answer, it refuses and names `--cluster`.
That still took a stranger with most addresses while the own cluster was slow. So now only a cluster with all addresses is taken that soon. One with over half is taken once the rest have had their whole dial, or half of the caller's time.

**Cost.** Without TLS or the id, one reused address stops a start until it is taken off the list. A silent member slows a start by half a second, and any other silent address by up to 10 s.

**Still open.** A stranger at most addresses is taken if the own cluster is down throughout. We tried demanding all addresses, and undid it: the address of a node that had moved, or had yet to join, stopped every start. The client sees the same in both cases, so only the id or TLS can tell.

**Tests.** `TestAClientWaitsForItsOwnClusterBesideAStrangerWithMoreAddresses`, `TestAClientStartsWithOneAddressThatIsNoMembers` and `TestAClientTakesNoStrangerAmongItsNodesForItsCluster`. The last used to demand the cluster with more addresses, which a client cannot tell from this case. `TestAClientTakesNoStrangerThatHasAllButASilentAddress` is expected to fail.

# A planned stop of a joining node exited with 1

**Found by** a tester who held a record of requests against the promises.

**How it showed.** With one member down, SIGTERM in a joiner's first half second gave "no one cluster has all of the addresses".

**Cause.** `findCluster` did not wrap the context's error.

**Fix.** It does.

**Cost.** None.

**Test.** `TestADialThatIsCancelledBesideASilentNodeSaysSo` in `client`.

# `can-stop` allowed a stop that left two nodes which could not reach each other

**How it showed.** A reviewer cut the link between a shard's two followers on the in-process cluster. `lethe node can-stop` allowed their leader to stop, after which nobody could have been elected.

**Cause.** It asked only whether each replica answered the command and had caught up. Both did, through the leader.

**Fix.** A node's account names the neighbours that do not answer it, as its check-ins do. A stop waits while two voters that would stay are apart. Either end of the cut may still stop.

A tester of membership then found that a node named a cut only 2 s after its start, by when it had caught up. So a rolling upgrade was allowed that stop, 4 of 4 on real processes.
The account now also names the neighbours that have yet to answer this process.

**Cost.** None was measured. A released node gives no such list, so a cut between two of those is not seen.

**Tests.** `TestNoNodeCanStopIfTheOthersCannotReachEachOther` and `TestANodeThatHasJustStartedNamesItsCut`.

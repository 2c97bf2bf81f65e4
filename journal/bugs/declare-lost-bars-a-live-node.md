# `declare-lost` barred nodes that were alive

**How it showed.** On five nodes of store version 2, two operators each failed to reach one node, and declared it at once. Both nodes were barred,
and shards that had both never had a majority again. And a revoked admin key barred a healthy node, with one call to a node that had been down during the revocation.

**Cause.** The command asked only whether its subject answered the operator, and counted an old node's answer as a vote, though that node forgets it.
A node took the caller's word that the others had agreed, the control group took one node's word, and the subject stopped at one peer's word.

**Fix.** Each of those words is now checked.

- A survivor listens for the subject before it answers, until mail comes or 1.5 s have passed without any. Of an older node, the command sees only whom it follows.
- Only votes that are kept count.
- A node bars another only if it has voted for that, has promised no later ballot, does not hear it, and hears somebody else.
- The control group bars a node once a majority report it. Only then do peers tell it to stop. `node remove` begins in the control group, and is unchanged.

Listening alone would not do beside old nodes. A node can be silent at one operator's survey and back at the other's, and nothing there orders the two.
A node could have asked its peers for their votes by mail, but released nodes would not answer, while they already report whom they bar.

**Cost.** The command takes up to 1.5 s longer just after a death. If most nodes run store version 2, it refuses until they have been restarted on the new binary.
A revoked key can still make one stale node ignore a peer that is down at that moment; discarding that node's store mends it. An older leader of the control group still takes one node's word.

**Tests.** `TestVotesThatAreNotKeptDoNotCount`, `TestANodeThatOnlyTheOperatorCannotReachIsNotLost`, `TestANodeThatHasJustStartedBarsNoHealthyPeer`,
`TestOneNodesBarDoesNotSpread`. The simulator's second operator now always reaches the first one's subject.

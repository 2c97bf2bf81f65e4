# A revoked key barred a node

**Found by** a tester of the operator's tools. An earlier tester had suspected it, and not reached it.

**How it showed.** Of nine nodes, two were a majority of every shard. Six missed a revocation, and five of those then obeyed that key's `declare-lost`.

**Cause.** A revocation waited for each shard's majority, and a loss needs a majority of the nodes. The two need not meet.

**Fix.** The state is `revoked` only once those that have not checked in with the new keys are no majority.
At first a node checked in with them before it had synced them, which a tester of that fix saw by reading. It now waits for the sync.

**Test.** `TestAKeyIsNotRevokedWhileMostNodesHaveMissedThat`

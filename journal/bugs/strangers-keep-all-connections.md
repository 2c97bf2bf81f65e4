# Callers without a key kept out those who had one

**Found by** a review of the documents, which gave it as a limit. 4,500 clients that ask for `/healthz` twice a second had a gateway of 256 MB reset every new connection. So did a node.

**Cause.** A full server put out only a connection that had been idle for a second. Any request counted, with a key or without.

**Fix.** A connection is a stranger's until a request shows a key, and again after one that shows none. The oldest of those goes first. With over an eighth of the room they
get no second of grace, since they could otherwise keep it by connecting anew. Mail and the cluster's certificates count as keys.

**Not chosen.** A count by address would refuse everybody behind one proxy. To close after each refusal would not stop those who connect anew.

**Still open** for a caller who has a key, since connections are not counted by key. No fix was tried. `TestOneKeysConnectionsKeepOutNoOtherKey` is expected to fail.

**Test.** `TestCallersWithoutAKeyKeepOutNoneWhoHasOne`, for a gateway and a node.

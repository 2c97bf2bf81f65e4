# Callers without a key kept out those who had one

**Found by** a review of the documents, which gave it as a limit. 4,500 clients that ask for `/healthz` twice a second had a gateway of 256 MB reset every new connection. So did a node.

**Cause.** A full server put out only a connection that had been idle for a second. Any request counted, with a key or without.

**Fix.** A connection is a stranger's until a request shows a key, and again after one that shows none. The oldest of those goes first. With over an eighth of the room they
get no second of grace, since they could otherwise keep it by connecting anew. Mail and the cluster's certificates count as keys.

**Not chosen.** A count by address would refuse everybody behind one proxy. To close after each refusal would not stop those who connect anew.

**Fixed** for a caller who has a key too, in store version 7, which [counts connections by key](../fair-shares.md). `TestOneKeysConnectionsKeepOutNoOtherKey` shows it.

**Test.** `TestCallersWithoutAKeyKeepOutNoneWhoHasOne`, for a gateway and a node.

**That fix took a node with TLS past its memory,** as CI showed: `TestHalfSentFramesTakeNoNodePastItsMemory` had 133 to 140 MB of 128, where it had 100. Strangers replaced each other faster than their buffers were freed.
Waiting for those that were put out to end left 115 to 143. Handshakes in a room that strangers have filled are now paced, to one for each place a second, which leaves 102 to 113.
Strangers who connected faster than that [kept new callers out again](paced-handshakes-keep-everybody-out.md), so the pace is now that of accepting.

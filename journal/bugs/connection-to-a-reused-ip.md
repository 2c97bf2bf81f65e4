# A connection by a stale name reached the wrong node for good

**Found by** a tester of the operator's tools.

**How it showed.** Two pods were replaced, and node 2 got the IP that node 1 had had. Node 1's name followed 3 s late. Nothing was served 90 s later. A gateway with a late resolver served nothing beside a healthy cluster.

**Cause.** A name was resolved only for a dial. The wrong node dropped the mail, or redirected the calls, and so kept the connection in use.

**Fix.** A connection to a name looks it up again after 2 s, and then after twice as long each time. It ends if the name no longer has its IP, and something else listens there.
That second condition keeps a good connection while one of several caches is still stale.

**What failed.** The first form used `LookupHost`, which does not end with its context. A tester of the fix showed that a lost answer then held up a connection's end, and a stop, by up to 5 s.

**Not taken.** A node could close a connection that brings another's mail. But a pod that has lost its volume returns as a new id under the same name, and gets such mail rightly.

**Cost.** Ten lookups in a connection's first hour, and fewer after. The repair can take as long again as the name was stale.

**Tests.** `TestAConnectionFollowsItsName` and `TestNoLookupHoldsUpAConnectionsEnd`.

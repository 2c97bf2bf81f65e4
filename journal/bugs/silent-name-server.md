# No connection succeeded while the first name server was silent

**Found by** a tester of the operator's tools.

**How it showed.** With host names in `--peers` and one of two name servers down, a restarted node or gateway reached nobody.

**Cause.** A dial had 2 s, with its lookup. A resolver turns to the second server after 5 s.

**Fix.** A dial to a name has 15 s.

**Cost.** A connect to a silent machine by its name fails after 4 s, the limit on unacknowledged packets, in place of 2 s.

A first `--join`, `node status` and `node declare-lost` still failed, since they give each try a new connection and at most 5 s. Longer limits would slow them beside every dead node.
So their time now begins after the lookup, and a process keeps a slow answer for a minute. Each use renews it in the background, and a quick answer is never kept.

**Test.** `TestALookupMayTakeLongerThanAConnect`.

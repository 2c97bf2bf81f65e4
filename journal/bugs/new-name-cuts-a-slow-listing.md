# A new namespace cut off a slow client's page of live ones

**How it showed.** A client was taking a page of 1,000 namespaces slowly. A put made a new one that sorted first, and the connection ended, though nothing had been erased.

**Cause.** [The gateway](slow-client-gets-erased.md) made the listing again. The new name had pushed the last one off the page, which passed for its erasure. So it was with owners.

**Fix.** Each name that is missing is looked for by itself.

**What failed.** Looking on the next page. Below store floor 3 namespaces have no cursor, and a name can move further than a page, or back before an `offset`.

**Cost.** One more read for each name that has left the page. The first that has gone ends the search.

**Tests.** `TestASlowClientGetsAPageOfNamesUnlessOneHasGone` and `TestASlowClientGetsAPageOfNamesAtFloor2`, in `gateway`.

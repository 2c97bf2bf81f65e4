# A new namespace cut off a slow client's page of live ones

**How it showed.** A client was taking a page of 1,000 namespaces slowly. A put made a new one that sorted first, and the connection ended, though nothing had been erased.

**Cause.** [The gateway](slow-client-gets-erased.md) made the listing again. The new name had pushed the last one off the page, which passed for its erasure. So it was with owners.

**Fix.** A name that is missing is looked for on the next page too, of up to 1,000.

**Not taken.** Following the cursor to its end: one erased owner would cost a listing of the whole cluster.

**Cost.** One more listing, if a name is missing. The connection still ends if more than that page has come in between, if names before an `offset` have gone,
or below store floor 3, where namespaces have no cursor. The client then reads again.

**Test.** `gateway.TestASlowClientGetsAPageOfNamesUnlessOneHasGone`.

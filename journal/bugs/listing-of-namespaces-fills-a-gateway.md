# A listing of namespaces had no bound in the gateway

**Found by** a tester of load and input at the limits.

**How it showed.** With 50,000 long namespaces, eight callers of `/store/namespaces` took a gateway of 256 MB past 512 MB. A `limit` of 1 did so too, if the suffix had the owner's name.

**Cause.** The route gathered pages without the bound and the room that a search's pages have. For such a suffix it gathered all namespaces before it matched any.

**Fix.** It has the same `too_large` at 24 MiB, and waits for the same room once it holds 1 MiB. A suffix is matched as each page comes. Only what will be shown is kept, and the listing ends at its limit.

**What failed first.** It took that room at its second page. A listing by suffix then held it for half a minute with nothing in hand, and other callers got `overloaded`.

**Cost.** A caller that wants over 24 MiB of namespaces must page by `offset`.

**Test.** `TestAListingOfItemsNamespacesIsBounded`, in `internal/edge/gateway`.

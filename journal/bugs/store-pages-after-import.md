# After an import, pages of `LetheStore.search` repeated items

**How it showed.** An owner had `c` and `d`, and got the older `a` and `b` by an import. Pages of two gave `b, a` twice.

**Cause.** The store fetched the head of the list, which is in the order of revisions, and sorted it by `updated_at`. An import keeps
that date, so each length of head sorted differently.

**Fix.** An item ranks by the earliest date in its list up to it. Each list then stays in the cluster's order, and the dates only merge
the lists of several owners. It costs nothing.

**Not taken.** Not sorting at all: a search across owners would no longer give the newest first.

**Test.** `test_pages_keep_the_clusters_order_after_an_import`, and its twin in TypeScript.

# A run's copy of an expired derived item lost its sources

**How it showed.** A tester of the clients found it on real processes. A derived item expired between a run's get and its put. The copy was saved with no sources, and outlived their erase.
Testers also reported that at floor 2 a batch which deletes a source and puts its derived item raised `NotFoundError`, and that the page said deletes fail no put, where derived.md names a case.

**Cause.** `keep_sources` keeps those of a live record. The run did not know which of its items were derived, since a search shows no ancestors.

**Fix.** Lists and searches say `derived`, in a spare flag that only a reader of version 4 gets, so it works at every floor. A run puts a derived item with `if_revision`. If that fails, it gets the item.
One that has gone raises `StaleEpochError`, as floor 2's `not_found` does. One that was only changed was at first put again with itself as a source; now [the put names its ancestors](copy-loses-the-sources-that-were-read.md).

| Not chosen | Why |
|---|---|
| Only the item as its own source | It misses an item that has expired and been saved anew, and traces each ancestor twice. |
| Only `if_revision`, tried again | A busy item could starve a run. |
| Only the old ancestors in the put | A source that was erased after the expiry would go unnoticed. |

**Cost.** The put of a derived item that another has changed takes two more requests. A derived record in a list is encoded anew. Neither was timed.

**Limits.** After a search it needs a node and a gateway of version 4.

**Tests.** `test_a_run_cannot_put_back_a_derived_item_that_has_expired` and `test_a_batch_that_deletes_a_source_cannot_put_back_its_item`, and their like in TypeScript's `runs.test.js`.

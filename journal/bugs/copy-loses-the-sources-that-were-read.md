# A run's copy lost the sources that its item had when it was read

**Since then.** Store version 5 replaced this bookkeeping with [the guard in the shard](../run-guard.md). A copy has the sources that were read, or is refused: `test_a_copy_has_the_sources_that_were_read_or_is_refused`.

**How it showed.** A tester of the run guard found it on real processes, in both SDKs. A run read an item that was derived from one turn. An extractor overwrote it from the next, and the first turn was erased. The run's copy was saved, with the erased text.
An item that was changed, and then expired and was saved anew just before the put, went the same way. And since a put over an item that had been made plain was refused, LangMem lost what it had merged into one.

**Cause.** The run knew only that its item was derived, and not from what. Its put kept whatever sources the item had by then.

**Fix.** A run remembers each item's ancestors, from all its reads. Its put replaces the revision that has them. If the item has changed, the put names them as `ancestors`, beside the present ones, with the `if_epoch` of a get.
If there has been an erase since the read, each ancestor that the item has lost must still be there, and older than the item. This needs nothing of the shard, so it works from floor 2.
A search shows no ancestors, so its hits are put with their present ones, and refused if they have been made plain.
Six runs changed one item for 5 s beside an extractor. With the old SDK 42 to 66 of about 100 looks found text without its source, at floors 2 to 4; now none did, and no put was refused. That was while searches still got their hits' sources.

| Not chosen | Why |
|---|---|
| Refusing any item that has changed | Two runs could not change one item, and LangMem would lose more merges. |
| Naming them in `derived_from` | Facts outlive their turns, and a source must be live. |
| `if_revision` of the get | A busy item could starve a run. Erases are rarer than writes. |
| Searching again with embeddings, beside which ancestors come | We did at first. A tester of the clients found that 500 hits then lapsed on a link of 100 Mbit/s, so the search failed. |

**Cost.** A copy is refused after any erase if its item has lost a source that has expired or been rewritten.

**Left at first.** [A source is known only by its name](source-known-only-by-its-name.md).

The put names the ancestors as they were read, so it gets `name_retired` if a re-key of theirs has been committed or rolled back since. A tester of the run guard found that this fix brought it; undoing the fix would bring erased text back.
Naming only the lost ancestors would miss one that is lost just before the put. Taking the new name from the refusal was not tried. `test_a_run_saves_a_changed_item_though_the_name_of_its_source_is_retired` showed it.
For an item that a run knows only from a search, the bug stayed: [getting the hits' sources failed](search-gets-the-sources-of-its-hits.md).

**Tests.** `test_a_copy_has_the_sources_that_were_read_and_the_present` and those after it in `test_runs.py`, `test_a_copy_goes_with_its_source_though_the_item_was_given_other_sources`, and their twins in `runs.test.js`.

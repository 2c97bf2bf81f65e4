# A run's copy of a search's hit loses the sources that it had

**Since then.** From store version 5, [the guard in the shard](../run-guard.md) refuses the put of a hit that has lost a source, and LangMem then deletes nothing: `test_langmem_deletes_nothing_for_a_merge_into_an_item_that_is_made_plain`.

**How it showed.** It is what is left of [a bug](copy-loses-the-sources-that-were-read.md) that a tester of the run guard found. A run finds a derived item by a search, another client gives it other sources, and the run's copy gets only those.
If the item is made plain, the put is refused, and LangMem's merge into it is not saved.

**Cause.** A page says that a hit is derived, but not from what.

**What failed.** In a run, a search got each derived hit too, and searched again if one had changed. A tester of the run guard showed two new bugs, in both SDKs:

| Bug | Cause |
|---|---|
| 1,000 hits with 201 ancestors each ended in `unavailable`, and smaller searches were 10 to 100 times slower. | The page lapsed while the gets ran, and each round did them again. |
| With 16 runs on one user's facts, 1 to 6% of the puts got a false `StaleEpochError`. LangMem dropped those saves silently. | A hit that was new in the second search had no get, and was refused once it had changed. |

We then kept the ancestors across rounds, sent the gets 100 at a time, and traced each page twice. None of 1,543 puts was refused, but a test showed that one still could be, and the 1,000 hits took 2 to 7 s.
That was still worse than the bug, so the gets are taken out.

Last, we let a node's pages show each hit's ancestors. The marked Python tests then passed, but searches were as slow as with the gets (loopback, one core, three searches each):

| Hits, ancestors of each | Without | With |
|---|---|---|
| 100, 201 | 0.02 s | 0.30 to 0.44 s |
| 1,000, 51 | 0.03 to 0.12 s | 1.2 to 1.4 s |
| 1,000, 201 | 0.01 to 0.13 s | `unavailable` after 10.6 s, in the one search made |

Showing them only for hits that have few would narrow the bug, and change every client's pages. That was not tried.

**Tests.** `test_a_copy_of_a_hit_goes_with_its_source_though_the_item_was_given_others` and `test_langmem_keeps_its_merge_into_an_item_that_is_made_plain` showed it.
`test_a_run_saves_a_hit_that_another_has_changed` and `test_a_search_of_derived_items_in_a_run_is_one_request` pass. All but LangMem's have twins in `runs.test.js`.

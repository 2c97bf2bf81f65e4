# A run's search of derived items failed, or left hits that it could not put

Both came with [the gets for a search's sources](copy-loses-the-sources-that-were-read.md). A tester of the run guard found them on real processes, in both SDKs.

**How they showed.** A search of 1,000 hits with 201 ancestors each ended in `unavailable`, and so did 300 such hits on a link of 100 Mbit/s.
With 16 runs on one user's facts, while another client added ten a second, 1 to 6% of the puts got a false `StaleEpochError`. LangMem dropped those saves silently.

**Causes.** The page lapsed while the gets ran, and each round did them all again. And a hit that was new in the second search had no get, so its ancestors stayed unknown.

**Fix.** A batch keeps the ancestors of each revision, so a later round gets only what has changed. The gets go 100 at a time. A page is traced twice, which costs nothing unless it has new hits.
In Python the 1,000 hits now took 3.6 to 4.8 s, or 7.0 s on that link, and in TypeScript about 2 s. None of 872 Python puts, 418 TypeScript puts and 253 of LangMem's was refused.

**What failed.** Keeping the ancestors alone. The 1,000 hits still ended in `unavailable` until the gets were sent in parts.

**Cost.** One request for each 100 derived hits. Such a search stays far slower than the 0.03 to 0.27 s that the tester measured without the gets; only a page that shows ancestors would end that.

**Open.** If hits change during both passes, one that only the third search finds has unknown ancestors, and is refused once another has changed it. More passes would only make that rarer, and passes without end could starve a search.
`test_a_run_saves_a_hit_that_only_its_third_search_found` is expected to fail. It also fails CI if that hit is saved without its sources.

**Tests.** `test_a_search_that_lapses_gets_the_sources_of_its_hits_only_once`, `test_a_search_gets_the_sources_of_many_hits_in_parts`, `test_hits_that_change_while_a_search_gets_their_sources`, and their twins in `runs.test.js`.

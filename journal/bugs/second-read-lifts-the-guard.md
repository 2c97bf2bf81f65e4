# A second read let a run put back an item that had gone with its source

**How it showed.** Two testers found it on real processes, in both SDKs. A run read a derived item. Its source was erased, and another client saved the item anew.
The run searched again, and then put its copy of the old item. That was saved, with no ancestors.

**Cause.** Each read replaced what the run knew of an item, so the put's condition moved past the erase.

**Fix.** A later read replaces it only if it is the same item, or nothing has been erased in between.

**Cost.** A run that has seen both the old and the new item cannot put it, if an erase in between took a derived memory. The store cannot tell which of them the put was made of.

**Tests.** `test_a_run_cannot_put_back_an_item_that_went_with_its_source_and_was_saved_anew`, and "nor once another has saved it anew…" in `runs.test.js`.

# At store floor 2, a run's put was refused for its own delete

**How it showed.** A tester of the clients had LangMem's manager merge all of an owner's memories into one. It sends the deletes and the put side by side, and drops errors. In 32 of 80 calls nothing was left.

**Cause.** Below floor 3 any erase fails a run's put, and the run then accounts for the erase. The reply to its own delete had not come yet, and no older memory was left to show that the owner lived.

**Fix.** A refused put waits for the run's deletes that are under way, and then builds its conditions again.

A later tester found that a delete through a second client, which had not read the owner, went unnoticed by the run. It now asks whom the name stands for, as a put does.

**Beside it.** A run could put its copy of a derived item over one that another client had saved without sources. The copy now [gets them back](copy-loses-the-sources-that-were-read.md). A TypeScript test had relied on it; its other client now keeps the sources.

**Tests.** `test_below_floor_3_a_put_waits_for_the_runs_own_delete`, `test_a_copy_has_the_sources_that_were_read_and_the_present`, and their twins in `runs.test.js`.

# A run saved back an item that was erased by key

**Found by** a tester of the listed bugs.

**How it showed.** A run read "has diabetes". Another process erased that key. The run's put passed, and the text was back.

**Cause.** The guard let a run put back a plain item that another had deleted, so that two runs which merge the same items would both pass.

**Fix.** From store floor 6 that put is refused. The run's own delete still starts the item afresh.
At floor 5 the leader makes the same check before it logs the put. It first waits for any erase of that item that is in the log, but not for the owner's others, or a steady eraser would starve the put.

**Cost.** Of two such runs, one fails. A copy under another key passes as before: the store cannot tell it from new text.

**Tests.** `TestAtFloor5ARunPutsBackNoErasedItem`, `TestAtFloor5AGuardedPutIsJudgedByTheEraseAheadOfIt`, `TestARunPutsBackNoItemThatAnotherHasErased`, `test_a_run_does_not_save_an_item_again_that_was_erased_by_key`.

# A run saved back an item that was erased by key

**Found by** a tester of the listed bugs.

**How it showed.** A run read "has diabetes". Another process erased that key. The run's put passed, and the text was back.

**Cause.** The guard let a run put back a plain item that another had deleted, so that two runs which merge the same items would both pass.

**Fix.** From store floor 6 that put is refused. The run's own delete still starts the item afresh.

**Cost.** Of two such runs, one fails. A copy under another key passes as before: the store cannot tell it from new text.

**Tests.** `TestARunPutsBackNoItemThatAnotherHasErased`, `test_a_run_does_not_save_an_item_again_that_was_erased_by_key`.

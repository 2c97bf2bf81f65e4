# At store floor 2 the guard misses an erase of a namespace, and an item's other name

**Since then.** These have gone, since [floors below 5 are no longer served](../window-of-versions.md).

**How it showed.** The checker of the promises found it on three nodes that version 2 had founded, with the Python store. The TypeScript one has the same logic.

| In one run | Result |
|---|---|
| It gets an item, the namespace is erased, and it puts a summary. The owner has an older memory elsewhere. | Saved |
| It gets a derived item during a re-key, the source is erased, and it puts the item under its other name. | Saved |
| It gets an item that 100 others are newer than, another deletes an unrelated key, and it puts a new item. | A false `StaleEpochError` |

A tester of the guard added that if the item is only made plain, its copy under the other name is saved without the source, and outlives its erase. No fix for that was tried.

**Cause.** A shard at floor 2 tells only that something was erased. The run takes an older memory among the newest 100 for proof that it may go on, which rules out only an erase of the owner.

**Left at first.** Raising the floor ends them all. We built a fix for each of the table's wrong saves in Python. Both passed their tests, and both refused saves that work today, which LangMem's `invoke` would drop silently.

| Attempt | What it refused |
|---|---|
| Ask for an older memory in each namespace that was read | A run that takes the only item of an inbox, deletes it and saves a fact, if anybody else deletes anything of that owner meanwhile. So it did if another deleted that item. |
| Get each derived item that was read again, and refuse if one has gone | Any new item, once another has deleted one derived hit of the run's search |

The store does not know the floor, so their reads would also follow each `StaleEpochError` at later floors. Paging on would mend the false refusal, but could list the whole owner; it was not tried.

**Tests.** `test_below_floor_3_a_run_cannot_save_after_an_erase_of_a_namespace_that_it_read` and the three after it in `test_runs.py` showed it.

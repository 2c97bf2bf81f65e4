# A run that held over 1,000 derived items lost a copy's source, and could save no new item

**Since then.** What was left has gone, since [floors below 5 are no longer served](../window-of-versions.md).

**How it showed.** The author of the fix for [a copy's other name](copy-under-another-name.md) left it open, with tests. A run read 1,100 derived items during a re-key, and one was made plain or expired. Its copy under the other name outlived the erase of its source.
And once an erase had taken any derived item, such a run's new items were refused.

**Cause.** A put names at most 1,024 items, so the shard could not tell the run which one it was a copy of. In place of that, each put got the `if_sources_epoch` of the first.

**Fix.** Such a run first sends its puts with an `if_revision` that cannot hold, once for each 1,024 derived items, and learns their other names from the refusals. They then have the conditions of any other run's.
On real processes at floors 3 and 4, in a re-key of namespaces and keys, 8 of 8 such copies outlived their source before, and now all are refused.

**Not chosen.** Naming only the items with the put's key would miss a re-key of keys.

**Cost.** With 1,100 derived items a put takes 22 to 27 ms, where it took 6 to 7 (three runs of 40 each, in turn). Smaller runs send nothing more.

**What failed.** At floor 2 the shard tells no names, so the fix gave such a run [the gap of a smaller one](guard-at-floor-2.md). A tester of the guard saw it save a summary after an erase of the namespace, and a copy under its other name after that of the source.
Now its puts of items that it has not read have the `if_owner_epoch` at which it first read a derived one. That costs nothing at later floors, where only an erase of the owner fails it.

**Left at first.** At floor 2 any erase fails those puts, the run's own too. Before the fix that held only for new items; now it also holds for one that exists. The run cannot tell them from copies.
`test_below_floor_3_a_run_that_holds_too_many_derived_items_to_name_saves_a_new_one` showed it.

**Tests.** Those of `test_runs.py` with `too_many_derived_items_to_name`, and their twins in `runs.test.js`.

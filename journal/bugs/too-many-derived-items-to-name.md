# A run that held over 1,000 derived items lost a copy's source, and could save no new item

**How it showed.** The fixer of [a copy's other name](copy-under-another-name.md) left it open, with tests. A run read 1,100 derived items during a re-key, and one was made plain or expired. Its copy under the other name outlived the erase of its source.
And once an erase had taken any derived item, such a run's new items were refused.

**Cause.** A put names at most 1,024 items, so the shard could not tell the run which one it was a copy of. In place of that, each put got the `if_sources_epoch` of the first.

**Fix.** Such a run first sends its puts with an `if_revision` that cannot hold, once for each 1,024 derived items, and learns their other names from the refusals. They then have the conditions of any other run's.
On real processes at floors 3 and 4, in a re-key of namespaces and keys, 8 of 8 such copies outlived their source before, and now all are refused.

**Not chosen.** Naming only the items with the put's key would miss a re-key of keys.

**Cost.** With 1,100 derived items a put takes 22 to 27 ms, where it took 6 to 7 (three runs of 40 each, in turn). Smaller runs send nothing more.
At floor 2 the shard tells no names, and such a run now has [the gap of a smaller one](guard-at-floor-2.md), which its false refusals had covered.

**Tests.** Those of `test_runs.py` with `too_many_derived_items_to_name`, and their twins in `runs.test.js`.

# A hit's copy was saved without a source that the item lost during the put

**Since then.** Store version 5 replaced this check with [the guard in the shard](../run-guard.md). A hit that has lost a source now gets [a stated refusal](../../docs/guide/langgraph-store.md#derived-items), and the next run can put it.

**How it showed.** A tester of the last changes found it on real processes, in both SDKs. A run found a derived item by a search, and another client changed it. Between the put's check and its second attempt the item was made plain, or saved anew.
The copy was saved with no source, and outlived its erase: 3 of 3 times if a proxy timed it, and 26 of 60 without.

**Cause.** That attempt named only the item itself as its source, and had no condition.

**Fix.** The run takes the ancestors that the check's get shows, and puts the hit like an item that it has got: with those, and the get's `if_epoch`.
If erases keep failing that, it tries the get's revision in turn. Either is enough. It makes up to 64 attempts, where it made 16.

**What failed.** With `if_epoch` alone, 32 runs that each deleted an item and put one of 5 hits had 10 of 298 puts refused. So had 8 of 363 after a get, as they could before.
With both conditions in turn none was, but 5 of 259 if all put the same hit. Hence the 64.

**Cost.** In that worst case, 32 runs on one hit for 4 s, 108 to 155 puts were saved where 246 to 349 had been, and the slowest took 4 s. None was refused (three runs each, in turn).
Eight runs on 40 hits saved 176 to 207, where they had saved 193 to 201. A put still gives up if an erase or a change, in turn, overtakes each of its attempts.

**Left at first.** The run keeps the check's ancestors, as it does a get's. A tester of the guard found two false refusals of a hit's second put that follow: if the name of one is retired, and if the item has lost one and the put's batch deletes anything first.
No fix was tried: a run that forgot them could save a later copy without them. `test_a_run_puts_a_hit_twice_beside_a_delete_though_it_is_given_other_sources` and `test_a_run_saves_a_changed_item_though_the_name_of_its_source_is_retired` showed it.

**Tests.** `test_a_copy_goes_with_its_source_though_its_item_loses_it_at_the_last_moment`, `test_a_changed_item_is_saved_though_others_write_before_each_attempt`, and their twins in `runs.test.js`.

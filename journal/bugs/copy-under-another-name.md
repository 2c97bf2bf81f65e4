# A run put an erased derived item back under its other name

**How it showed.** A tester of the clients found it on real processes. A run read a derived item by its old name during a re-key. The item went with its erased source, and the run saved its copy under the new name.

**Cause.** The SDKs find what a put is a copy of by its name, so this put had no `if_sources_epoch`. They know nothing of re-keys.

**Fix.** The shard does. A run's puts already name all that it has read, in `based_on`. A put's `if_sources_epoch` is lowered to the epoch of a basis that is the same record under another name.
A run that holds a derived item gives each put that condition, with an epoch later than any. If it holds too many derived items to name, it gives that of the first.
At floor 3 the leader writes the lowered condition into the entry.

**What failed.** At first the shard guarded every put that keeps sources. A tester found that a run which deleted an item, and put it afresh under its other name, was then refused.
Next the SDKs hid a deleted item's key, and sent its puts without `keep_sources`. Another tester found that this stripped later sources, and missed an erase under a key pattern. It is undone.
A third found that a run of over 1,024 items could save nothing new once it had deleted a source, so a cut basis now keeps the derived items. And an item that was read as plain, and again as derived, now counts as derived.
At first it also took the new item's revision, and a fourth tester showed that one more read then lifted the guard. Such a run now cannot put that item at all.

**Not taken.** The condition on every put of a run. New items would be refused after any erase that took a derived memory.

**Cost.** At floor 3 the puts of a run that holds a derived item are tried before they are logged. This was not timed.

**Open.** In a re-key such a run is still refused an item that it has deleted and puts under its other name, if any derived memory was erased since. The shard cannot tell which bases are deleted.
`test_a_run_that_holds_a_derived_item_starts_one_afresh_under_its_other_name` is expected to fail, as is `test_a_run_that_holds_too_many_derived_items_to_name_saves_a_new_one`. Undoing the guard would bring erased text back, which is worse.

**Limit.** Floor 2 has no `based_on`, and older gateways do not say which items are derived.

**Tests.** `TestACopyUnderAnotherNameOfItsBasisIsHeldToItsSources`, the tests of `test_runs.py` that end in `under_its_other_name`, and "a run knows an item under both names…".

# A run put an erased derived item back under its other name

**Since then.** Store version 5 replaced this bookkeeping with [the guard in the shard](../run-guard.md), which knows both names: `test_a_run_knows_a_derived_item_under_its_other_name`. [Its refusals](../../docs/guide/langgraph-store.md#derived-items) are stated.

**How it showed.** A tester of the clients found it on real processes. A run read a derived item by its old name during a re-key. The item went with its erased source, and the run saved its copy under the new name.

**Cause.** The SDKs find what a put is a copy of by its name, so this put had no `if_sources_epoch`. They know nothing of re-keys.

**Fix.** The shard does. A run's puts already name all that it has read, in `based_on`. A put asks, by an `if_epoch` later than any, to be refused if a basis is its record under another name, and the refusal says which.
The run then takes both names for one item, and puts it as it would by the name that it read: with that item's conditions, or afresh if it has deleted it by either name.
At floor 3 the leader's trial refuses. A run that holds too many derived items to name [asks in parts](too-many-derived-items-to-name.md).

**What failed.** At first the shard guarded every put that keeps sources. A tester found that a run which deleted an item, and put it afresh under its other name, was then refused.
Next the SDKs hid a deleted item's key, and sent its puts without `keep_sources`. Another tester found that this stripped later sources, and missed an erase under a key pattern. It is undone.
A third found that a run of over 1,024 items could save nothing new once it had deleted a source, so a cut basis now keeps the derived items. And an item that was read as plain, and again as derived, now counts as derived.
At first it also took the new item's revision, and a fourth tester showed that one more read then lifted the guard. Such a run now cannot put that item at all.
Until the shard told the run, it lowered the put's `if_sources_epoch` to that of the basis. It cannot know which bases were derived or deleted. So a copy of an item that had expired or lost its sources was saved without them, and a run that held a derived item was refused one that it had deleted.

**Not taken.** The condition on every put of a run: new items would be refused after any erase that took a derived memory. A new field in `based_on`: older gateways refuse it. Refusing without being asked: the released SDKs would not understand.

**Cost.** The first put under the other name takes one more request, for each 100 items of a batch. In a cluster that has re-keyed, the shard resolves the basis of each of a run's batches, and at floor 3 tries the batch first. This was not timed. The SDKs read the refusal's words.

**Left at first.** A run that read a plain item, and again after another saved it anew, is refused if the new one is derived or an erase since took any derived item.
We let the second read replace the first, and a tester showed erased text coming back: the first may have been given a source, and gone with it. Neither the run nor the shard can tell that afterwards.
`test_a_run_saves_a_plain_item_that_it_has_read_again_since_it_was_saved_anew` showed it.

A run that reads a derived item, deletes it under its other name and puts it under the first is refused, as a tester of the run guard found. The shard is asked only about names that were read, so the run takes its own delete for another's.
Putting deleted names into the basis would make them count for erases of their namespaces; no fix was tried. `test_a_run_starts_a_derived_item_afresh_that_it_deleted_under_its_other_name` showed it.

**Limit.** [Floor 2](guard-at-floor-2.md) has no `based_on`, and older gateways do not say which items are derived.

**Tests.** `TestAPutThatAsksIsToldOfItsBasisUnderAnotherName`, the tests of `test_runs.py` with `other_name`, and their twins in `runs.test.js`.

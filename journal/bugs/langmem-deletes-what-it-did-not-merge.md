# LangMem deleted what it had merged into an item that was not saved

**Since then.** Store version 5 fixed the rest: [the deletes go in one batch with a put of the merge](../run-guard.md#langmem). The test passes.

**How it showed.** A tester of the run guard found it on real processes. LangMem's manager merged one memory into a derived item, which expired while the model was thinking. The put was refused, the memory was deleted, and `invoke` raised nothing.

**Cause.** The manager sends its puts and deletes side by side, and its `invoke` drops their errors.

**Fix.** Each call of the manager gets a view of the store that only notes its deletes. They are sent once all its puts have succeeded. If one has failed, nothing is deleted, and the call raises that error.
A call without deletes is as it was, and so is a manager with another kind of store.

**Not chosen.** Saving the refused copy with its ancestors would also bring back an item that another has deleted.

**Cost.** The deletes follow the puts, one by one; this was not timed. LangMem does not say which delete belongs to which put, so a failed put also holds back those that have nothing to do with it.
The view takes the place of `_store` in a copy of the manager, as LangMem 0.0.30 names it.

**Left at first,** as a tester of the fix showed. If the kept item is derived from the merged one, the delete takes both. The store cannot tell that delete from one by which the model forgets a fact,
and that one must take what was derived from it. `test_langmem_keeps_a_merge_into_an_item_that_is_derived_from_the_other` showed it.

**Tests.** `test_langmem_loses_nothing_in_a_merge_into_an_item_that_expires`, `test_langmem_merges_into_an_item_that_another_has_changed`.

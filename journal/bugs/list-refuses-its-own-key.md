# During a re-key, a list refused a key that it showed

**Who found it.** A tester who followed up the others' leads.

**How it showed.** While `mem/notes`, `{id}` went to `mem/episodic`, `note:{id}`, a list of `mem` showed `tea` from `mem/prefs`. With `start` of `tea` it got `conflict`.

**Cause.** The bound was held against the old pattern alone, which fits any key.

**Fix.** A bound in the other layout is refused only if it lies between a record's two keys, so that the layout decides the answer, and no record is shown with that very key.

**Tests.** `TestABoundIsServedDuringAReKeyUnlessItsLayoutIsInDoubt`, `test_a_list_by_key_starts_at_a_key_that_it_has_shown_during_a_rekey`.

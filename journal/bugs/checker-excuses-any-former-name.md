# The checker excused too much after an owner's rename

**How it showed.** The simulator, at seed 730069, took a documented `conflict` for a violation: a batch by a retired owner's name erased a key that re-keys had since given to other memories.

**Cause.** The checker's model had that cause only for namespaces.

**Tried first.** Sparing every batch by a retired owner's name. A reviewer of the tests found that laxer than [the docs](../../docs/reference/names.md#erases-that-are-refused).

**Fix.** The erase is excused if a migration has given out its key since the owner's name was last live, and another record may have had that key.
In 1,500 of the workload's histories, the store's proof refused 270 of 10,543 such erases whatever the rows. The checker now excuses all of those, where it excused 2, and only one more of the others than before.

**Test.** `check.TestARetiredOwnersNameAloneExcusesNoBatchThatErasesAndRevises`. The seed has since taken another course.

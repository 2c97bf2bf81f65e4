# An import of expired lines made nodes panic

**Found by** a tester of the operator's tools, with no fault. Two of three nodes died in one import.

**Cause.** The fix for a batch's stale root has a scout's or a cancelled job's view find nothing once it is outdated, in the middle of an entry. An expired line finds its copy, looks it up again to end it, and got nil.

**Fix.** Any entry may rely on an earlier read, so keeping that one row would mend one case. A panic of an evaluation is now dropped if, and only if, its reads were unsound, since its result is dropped too.
That covers scouts, cancelled jobs and drafts that keep to memory.

**Not chosen.** To unwind at the first outdated read. That would be an everyday panic through the store's open iterators.

**Tests.** `TestAViewMayBeOutdatedBetweenAnyTwoReads`, `TestAPanicOverSoundReadsIsNotHidden`.

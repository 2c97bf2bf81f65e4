# A slow reader got an expired memory if its key had been saved anew

**Since then.** What was left has gone, since [version 3 no longer serves beside this one](../window-of-versions.md).

**Found by** a tester of the gateway's rechecks.

**How it showed.** While a reply of 9 MB waited in a gateway, one of its memories was touched to 1 s, and expired. Someone then saved that key anew, and the reader got the old value.

**Cause.** A recheck took any later revision for an overwrite, if no erase had come and the first deadline had not passed. A touch and a policy change neither.

**Fix.** The later revision must also have the same `created_at`, in the gateway and in the command line.

**An imported copy.** An import keeps its line's `created_at`, so a copy that was imported anew still looked overwritten. The same tester showed that.
A row also keeps the revision that it began with. From store floor 3, a get now gives that for a record which was rewritten, imported or re-keyed, and it must be no later than the revision that was read.
The tester's case, on real processes, got all 9 MB before, and is cut at 4 MB now. To let no later revision vouch would have cut off every slow reader of a busy owner.

**Cost.** Such a get is a few bytes longer, and is encoded anew. That was not timed.

**Left at first** while a node of version 3 leads the shard. It gives no such revision, so only `created_at` counts. No fix was tried: that node answers alike for an overwrite, so to refuse both would cut off the slow readers of a busy owner.
`TestALaterImportVouchesForNoEarlierCopyBesideANodeOfVersion3` showed it. It gives the command line's check such a reply; the gateway has the same rule. This was not run on real processes.

**Tests.** `TestARepeatedReadVouchesOnlyForWhatStands`, `TestAMemoryThatWasSavedAnewVouchesForNoEarlierOne`, `TestALaterImportVouchesForNoExpiredCopy`,
`TestALaterImportVouchesForNoEarlierCopy` and `TestAGetTellsACopyThatWasSavedAnewFromAnOverwrite`.

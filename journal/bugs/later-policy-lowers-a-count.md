# A later policy lowered a receipt's count of derived memories

**Since then.** What was left has gone, since [floors below 5 are no longer served](../window-of-versions.md).

**How it showed.** Erase the source of 5,000 memories, and at once set a policy of 1 s on their namespace. They all went, but `derived_erased` stayed at 64.

**Found by.** The check of the promises, on real processes.

**Cause.** The sweeper leaves out a row that had expired by the erase, and judged that by the policies of its own moment.

**Fix.** From store floor 4, a shard stores when each policy began, and counts only those that had begun by the erase. A step of a re-key ends a policy and begins it anew, since it may cover other rows then.
The case now counts 5,000 on real processes.

The model of derived rows runs at store version 2, and excuses such counts. In a trial without that excuse, 7 of 150 histories failed, and none once policies were dated at that version too.

**Cost.** One time for each policy in a shard's rules.

**Left at first below floor 4.** The rules and the count are replicated, and must equal those of older replicas. A time that only new nodes kept would be missing from snapshots, and from the answer of an older leader.
`TestALaterPolicyLowersNoCountOfDerivedRecordsAtFloor3` showed it.

**Test.** `TestALaterPolicyLowersNoCountOfDerivedRecords`.

# A write ahead of the pass that mends threads ended another thread's record

**How it showed.** The author of [the wait for that pass](write-ahead-of-the-mending-pass-missed-records.md) named two holes, and its tester showed both on a node with 1,000,000 rows.
After `notes`, `t:{k}` had gone to `talks`, a put of 2 s into `notes` ended a record of `talks` that had a day. And a put did not move a record whose key two re-keys' patterns had made together.

**Cause.** Only the thread that had borrowed a lifetime waited, and not the one that had lent it. Borrowed lifetimes were found by each pattern's key alone.

**Fix.** One walk takes a namespace through the re-keys, and branches at each that takes only some of its keys. Backward it finds what a thread may have borrowed, and forward whether a lifetime may be lent.
A write that would move such a lifetime waits too.

**Cost.** After such a re-key, the threads of its source wait as those of its destination do, also after a restore.

**Open.** At floor 5 the put still ends the other thread's record, as on the release. A lifetime from then does not list its rows, so the leader could only refuse every put into the source's threads until the raise, sound ones too.

**Tests.** `shard.TestAPutAheadOfTheRaisesPassEndsNoRecordOfAnotherThread` and `TestAPutAheadOfTheRaisesPassReachesAKeyThatTwoRekeysHaveMade`. `TestAPutAtFloor5EndsNoRecordOfAnotherThread` is expected to fail.

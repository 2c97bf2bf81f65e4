# Behind a long backlog of evidence, calls waited for notes that were not theirs

**Since then.** Store version 5 fixed the rest: reads wait for the index of owed notes. The test passes.

**Found by** a tester of imports, on real processes, as [one of several faults](import-guards-refuse-ordinary-use.md). The rest was found during the repair, in the node tests' cluster.

**How it showed.** With the backup target down and thousands of notes waiting, a new leader's first puts got `outcome_unknown`. So did the first puts after many erases under one leader.

**Cause.** A leader indexes 1,024 notes for each write that applies. Until the index is whole, any note may concern any record.

**Fix.** A write without an erase is not logged until the index has caught up, by 1,024 notes in each turn (`indexOwed` in `node/evidence.go`). The check after it applies is as it was. No entry changes.

On a real node that was restarted with 3,500 notes, the first two puts got `outcome_unknown` before the fix. With it the first was saved in 30 ms.

**Cost.** Those first writes wait a turn for every 1,024 notes. While any note is on its way, each write opens one more view of the store.

**Left at first.** Reads have an index of their own, which is needed while a shortened deadline or a policy waits too. Until it is whole, lists, searches and calls that find nothing
get `unavailable`, or `outcome_unknown` if they write: about one call for every 1,024 notes. No fix was tried. Reads run off the loop and share a lock with it, so one cannot simply read all the notes.

**Tests.** `TestAPutWaitsOnlyForItsOwnEvidenceInALongBacklog`. `TestAReadWaitsOnlyForItsOwnersEvidenceInALongBacklog` showed it.

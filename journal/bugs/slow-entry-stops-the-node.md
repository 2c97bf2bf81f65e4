# One slow entry stopped all of a node's groups

**Found by** a tester of crashes and hangs, behind three other bugs.

**Cause.** After a second the loop threw a job's work away and did it itself, so that a node whose reads hang would lose its leases. It could not tell a hung job from a slow one.

**Fix.** A job counts the starts and ends of its reads. The loop overtakes it only if one read, or its start, has taken a second.
Deleting the overtaking was the first idea. But a leader with hung reads would then lead for 5 s more, and the check of a re-key calls jobs off four times a second, so a slow entry would never apply.

**Three ways back to the loop,** which that fix had left:

| Way | Now |
|---|---|
| A backup, a re-key's check or an outgoing snapshot called the job off, to get a view that agrees with the loop's state. | They only hold its commit back while they take that view. |
| The second counted from the entry's first wait, such as for write-back. | It counts from the job's start. An entry that has waited a second for write-back takes the usual way, alone. |
| An incoming snapshot had the loop apply all that Raft had handed over. | It waits for the shard's jobs. Raft hands over 256 KiB at a time, and offers the snapshot again. |

**Tests.** `TestTheLoopLeavesASlowEntryToItsJob`, `TestASlowEntryStaysOffTheLoopThoughASnapshotLeaves` and `...Arrives`, `TestAnEntryWhoseJobWasCalledOffGetsAnother`, `TestAnEntryThatHasWaitedForWriteBackGetsAJob`

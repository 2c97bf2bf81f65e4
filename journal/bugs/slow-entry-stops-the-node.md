# One slow entry stopped all of a node's groups

**Found by** a tester of crashes and hangs, behind three other bugs.

**Cause.** After a second the loop threw a job's work away and did it itself, so that a node whose reads hang would lose its leases. It could not tell a hung job from a slow one.

**Fix.** A job counts the starts and ends of its reads. The loop overtakes it only if one read, or its start, has taken a second.
Deleting the overtaking was the first idea. But a leader with hung reads would then lead for 5 s more, and the check of a re-key calls jobs off four times a second, so a slow entry would never apply.
For that reason a slow entry whose job is called off still runs on the loop.

**Tests.** `TestTheLoopLeavesASlowEntryToItsJob`, `TestAnEntryAppliesThoughEachOfItsJobsIsCalledOff`

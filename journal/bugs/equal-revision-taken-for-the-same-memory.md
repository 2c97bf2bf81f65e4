# An equal revision was taken for the same memory

**Who found it.** A tester of fences and re-keys, and one who held a record of requests against the promises.

**How it showed.**

- An owner was erased, and a re-key gave their name to another with the same keys. A slow reader of `lethe list`, `lethe export` or a gateway then got all 20 erased memories.
- A gateway that was paused over the same steps answered a filtered list with the other owner's memories, unfiltered.
- A page whose first reply had lapsed showed the deadline of a later put to its thread: 24 of 2,912 pages beside pauses.
- A renewing get returned a record whose thread had ended before the renewal: 218 of 390 gets.

**Cause.** Each recheck compared names and revisions. But revisions count for each owner, and a deadline moves under the same revision.

**Fix.** `memory.Sighting` has the owner's id, and every recheck asks it. A lapsed reply keeps its own deadlines, and is read again if one has passed.
A slow scan sends its deadlines in the `Records` beside its ranking, which older sessions ignore. An export makes a line anew if its deadline has passed.
A renewal that misses a record asks whether it was replaced or erased, and otherwise reads again. `All` and `all` stop when the owner's id changes.

**What was rejected.** To read again whenever a deadline has moved would starve a reader beside a busy thread. To read again whenever a renewal misses a record would starve one beside a writer.

**Fixed later.** A cursor [names its owner](cursor-leads-into-another-owner.md).

**Gone with that release,** which this build does not run beside: its nodes sent no deadlines beside their ranking.

**Cost.** A slow search looks up its hits once more. A renewal that meets a write of its record takes one more lookup.

**Tests.** `TestAnotherOwnerWithTheSameNameVouchesForNothing`, `TestAnotherOwnersMemoryVouchesForNone`, `TestALineIsRenewedOnlyByItsOwnMemory`, `TestAnotherOwnersRecordsConfirmNoScan`,
`TestALapsedReplyShowsItsOwnDeadlinesUnlessTheyHavePassed`, `TestASlowScanTellsTheDeadlinesThatItSaw`, `TestARenewingReadShowsNoRecordWhoseThreadHasEndedMeanwhile` and `TestAllDoesNotGoOnWithAnotherOwner`.

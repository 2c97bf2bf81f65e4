# Guards against revivals refused imports that had no re-key in them

**Found by.** A tester of imports, on real processes, who tried to break the fixes for [a restore](restore-loses-a-re-keyed-copy.md), [a third cluster](copy-comes-by-two-ways.md)
and [a large owner](older-file-from-before-a-re-key.md). The last row was found by reasoning during the repair, and shown on a shard in process.

**Cause.** A line of store version 3 does not show whether it was re-keyed, and those fixes took each for one that was.

| How it showed | Fix | Test |
|---|---|---|
| A restore lost a move from version 3, in which one copy had been given 30 days. Run again, 2,800 of 3,000 lines got `conflict`. | The evidence of a shortened copy without a pedigree is not noted. | `TestALostImportOfVersion3CanBeRunAgainThoughACopyWasGivenAnEarlierDeadline` |
| After a restore from floor 3 and one unrelated erase, 20 of 20 lines of a first move or an increment were refused. | An erase counts only after a noted import. | `TestAFirstMoveFollowsARestoreOfFloor3ThoughAnotherMemoryWasErased` |
| So was a lost increment from version 3, at floor 4. | An import is noted only if a pedigree shows a re-key. | `TestALostIncrementOfVersion3CanBeRunAgainThoughAnotherMemoryWasErased` |
| After a move of 6,000 owners while the target was down, a new leader's first four puts got `outcome_unknown`. It reads 1,024 notes a call. | The same | `TestAMoveWithoutAReKeyLeavesNoNoteForTheTarget` |
| After one line from a second cluster and one expired copy, 50 of 50 rewrites at a source of version 3 were refused for good. | Lines count in the order of their export again. | `TestASourceOfVersion3IsFollowedThoughAThirdClusterHasAddedAMemory` |
| A large owner's later file, imported twice, got `conflict` for lines that an erase covers. | The leader's search takes a known name only where the line must replace a live copy. | `TestALargeOwnerTakesALaterFileTwiceThoughItsRewritesWereSkipped` |

**Cost.** The revivals that those parts kept out came back, until [the mirror rule](../mirror-rule.md) of store version 5. Each took a re-key at the source.
One field of notes and two keys of evidence are gone, none of them released. A long backlog of notes, as from a move of re-keyed owners during an outage, is [a bug of its own](long-backlog-of-notes.md).

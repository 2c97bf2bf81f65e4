# Tests that had been eased, or changed without a review

A reviewer who wrote none of them went through these in store version 8. "By reading" means that nothing was run.

## The move of the window to floors 7 and 8

| What had gone | Verdict |
|---|---|
| A refusal for want of a floor, in the simulator, and its hold on `feature-served-before-the-fence` | **It mattered.** Two kinds of request have since come to need floor 8, and no test saw them refused. `TestWhatNeedsFloor8IsRefusedAtFloor7` does, and catches that plant. The simulator still does not demand it. |
| The refusal of a lag below floor 7 | Restored, since that code is still there. |
| mem0's search, selection and delete at the older floor | They had been deleted and not moved. Restored at floor 7. |
| A store checks its templates later if it could not at first; an erase at floor 6 says that it only cleared | Restored on the last release of version 7, where today's package meets floor 6. |
| Wide filters, withheld models, unhurried writes, whole reports, a confined key's map, a part's erase, and two plants | They went with their gates. A write in doubt that meets a fence has other tests. |
| The repeat of a refusal that was logged at floor 6 | It went with its code. By reading, a repeat within 10 minutes, across the upgrade, is still refused, but as an invalid request. |

## Leads that might have been losses or revivals

| Lead | Outcome |
|---|---|
| A write moved a deadline outside its thread | `TestAfterTheRaiseAWriteMovesJustItsThreadOrIsRefused` and `TestNoHistoryOfReKeysSplitsOrMergesAThread` close that kind, but for the known issue of version 6's raise. The six histories themselves were not replayed. |
| Older files changed records after a restore | **Not reproduced.** The new `TestOlderFilesChangeNothingAfterARestore` has 128 stories, without racing exports. A restore that loses an import has `TestAnOlderFileRevivesNoCopyWhoseImportARestoreLost`. The known issues keep a like lead. |
| An import misses the erase of an ancestor whose name was rolled back | Not reproduced, by the new `TestAnImportMissesNoEraseOfAnAncestorWhoseNameWasRolledBack`. |
| An import misses erases after 4,096 of them | That was at floor 5. Today has `TestAnImportIndexesManyErasesInBoundedEntries`. |
| A run's own delete hides another's | `TestAGuardedPutUndoesNoEraseOfAnotherInAnyStory` |
| After wrong clocks, increments that only an unfinished backup holds | **A loss,** and [fixed](bugs/a-leap-cost-the-increments-of-an-unfinished-backup.md). |
| A renewing read's retry after a repair | **A bug,** and [open](bugs/a-retried-renewal-undoes-a-kept-deadline.md). |

## Eased tests

| Test | Now |
|---|---|
| Workers, second graphs and late retries, which had come to close the owner | They have a clearing again. The run and its pool pass. The other three are expected to fail, and are a known issue. |
| A deleted run's text after a restore | It had already got its strict form back, as an expected failure. |
| `TestDamageStopsTheReplica` | It damages a name again, under a re-key of owners. A re-key of a namespace does pass over such a row. That **stays weaker**: only the checksums guard there. |
| A certificate that has expired by the clock alone | **It stays weaker.** To refuse it lets one wrong clock [stop a cluster](certificates.md). The test that its holder never counts as a node is word for word that of version 6. |
| A founder back at its listed address | `TestAFounderBackAtItsListedAddressServesWhileAPeerIsDown` declares nobody lost, and passes. After a power loss it still takes that, as with any death and reboot. |
| The flood's three owners; no bound on refused policies; two hung disks at a twentieth of the load | By reading, all were strict already: seven owners, 1% to 7%, and the usual load. |
| The simulator's increments have no bound on the lag; a low rate in bytes counts as a fault | **Both stay.** The lag has a bound only without faults, in `TestAWriteReachesTheTargetWithinTwoSecondsAndAnIdleClusterSendsNothing`. |
| `TestSlice`'s repairs that lost puts | It fails if it loses that case, so it is brittle and not eased. |
| The export of a split thread at floor 6 | No node serves there now. |

## Changes of version 7 that had no review

| Change | As strict? |
|---|---|
| An import's repeat across a raise | It was. But at floor 7 its line had no field that the client holds back, so it tested little. Now it has one. |
| `feature-served-before-the-fence`, caught by an older replica's stop | Yes, by reading. It has changed twice since; see above. |
| The handle's models | Stricter. They had let a handle forget what it had erased. |
| `TestMetricsFollowTheCluster` puts while it waits | Yes. The bounds are the same. |
| The benchmark's rest of 12 s before it kills all nodes | **No.** It leaves a real cost out of `day`. That is fair for a day without such a kill, and the cost is a known issue, with `TestAKillOfAllNodesNeedsNoPatch`. |

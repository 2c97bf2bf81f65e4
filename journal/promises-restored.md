# The promises that had grown weaker

Between `390c69e1` and `8f6e57b7` the manual took back, limited or dropped 36 promises, many only to be shorter. Each was held against today's code.
One that holds is in the manual again. One that does not is a bug, with a row in [the known issues](../docs/known-issues.md) and a test that is expected to fail.

| Promise | Verdict | Test |
|---|---|---|
| A run saves nothing for an erased user, whatever it starts | Holds for both node caches, eventlet, `config_factories` and a chain's stream. **Bug** for gevent's `link` and pools once the run has ended. | `test_a_greenlet_of_eventlet_belongs_to_the_run_that_spawns_it`, `test_a_run_begins_before_its_config_factories`, `test_a_chains_stream_begins_its_run_at_the_call`, `node-cache.test.js`; `test_a_link_of_gevent_stays_guarded_after_its_run` |
| Slow reads do not make a batch lapse | Holds | `TestABatchsValidityMayCoverItsSlowReads` |
| A rollback proves each row, moved or not | Holds for the re-key's names. It no longer visits other namespaces, as a first form of the test showed, and restores nothing there. **Bug** if evidence is lost after its first check. | `TestARollbackProvesARowThatWasNeverMoved`; `TestARollbackMapsNothingBackWithoutItsEvidence` |
| The purge of a memory that needs no sweep counts from its deadline | Holds, by reading: its row has the exact time. No test waits 17 minutes. | `TestPurgeLeavesNoTraceAndReceiptsSayWhen`, for short lifetimes |
| Missing or damaged evidence refuses a restore | Holds | `TestAnyLossAtTheTargetIsRefusedByName` |
| A paused leader writes nothing into a deleted backup | Holds | `TestAPausedWriterAddsNothingToADeletedBackup` |
| A restore keeps each confirmed change of a waiting policy | Holds | `TestARestoreHasEachConfirmedChangeOfPoliciesAndTemplates` |
| A cluster of version 5 can be upgraded online | **Bug** with threads and re-keys | `TestAGuessOfVersion6IsInDoubtThoughItsRecordWasTouched` |
| The upgrade from floor 5 needs no stop | The same bug | The same |
| A conversion goes on through crashes, splits, moves and a re-key, and erases and purges cover both layouts | Holds | `TestAConversionBesideWritesAndARollbackSurvivesAnyPowerLoss`, `TestASplitHandsOnAConversion`, `TestCopiesOfShardsThatAreBeingConverted` |
| An old binary refuses an upgraded directory | Holds | `TestANodeReadsTheFloorBeforeItWritesToItsStore`, `test_an_older_binary_with_less_memory_does_a_store_no_harm` |
| Any majority of a shard serves, also with a sidelined node | Holds, once the control group has recalled that node. **Bug** beside a partial cut. | `TestASidelinedNodeIsRecalledForAShardThatItCanServe`; `TestShardsServeAfterARebootBesideThePeerThatACutNodeReaches` |
| A cluster comes back by itself after any power cut | **Bug** after over an hour. It is the price of ending nothing after a start with wrong clocks. | `TestAClusterComesBackByItselfAfterALongPowerCut` |
| Replicas are compared hourly | **Bug** above 7 GB | `TestALargeStoreIsComparedAsOftenAsAskedFor` |
| A node that stays away is replaced after 5 minutes | **Bug** for a lost zone | `TestTheShardsOfALostZoneGetTheirThirdCopyAsThoseOfALostNodeDo` |
| During a re-key, a key that a list shows works as its bound | Holds | `TestABoundIsServedDuringAReKeyUnlessItsLayoutIsInDoubt` |
| A prune works at every floor that is served | Holds, since floor 6 is not | `test_a_prune_does_not_prolong_a_thread`, like every test of prunes |
| A put after one's own delete starts the item afresh | **Bug** beside another's erase of derived items | `TestARunStartsAnItemAfreshBesideAnEraseThatDoesNotConcernIt` |
| A run's guard refuses no other put | The same bug. The bounds of 8,192 deletes and 32,000 erases stay as limits on a request's work. | The same; `TestAGuardLooksThroughABoundedNumberOfOthersErases` |
| The gateway halves a batch of texts, and lets a model load | Holds | `TestWhatIsTooMuchIsHalved`, `TestAModelLoadsThoughItsCallersGiveUp` |
| One key's flood fails no call or erase of another | Holds at the gates. The known issues on connections and large batches are its exceptions. | `TestAFloodIsShedAndNobodyElse` |
| Background work keeps an eighth of a busy node | **Bug** for a re-key | `TestARekeyKeepsAnEighthOfABusyNode` |
| A sick node hands over within seconds | Holds | `TestASickNodeGivesUpItsShardsAndTakesThemBackSlowly` |
| Heartbeats wait behind no large append | Holds | `TestALargeBatchIsSavedOverSlowLinks` |
| A directory from below the window waits once for its peers | Holds | `TestDirectoryThatWasLeftBeforeGenerationsLosesNoWrite` |
| A first import is whole | **Bug** in a cluster that began below floor 6 | `test_a_first_import_is_whole_in_a_cluster_that_began_at_floor_5` |
| A policy caps no bare prefix of a re-key | Holds | `TestAnUpgradeMendsAPolicyThatCapsABarePrefix` |
| Pydantic, `pickle`, `asdict` and `replace` take a `Memory` | Holds | `test_every_copy_is_equal`, `test_pydantic_knows_the_fields_of_a_memory` |
| A bucket's conditional writes and ETags are tested | Holds | `TestAStoreThatLetsRacingWritesThroughIsRefused`, `TestAStoreThatMatchesNoETagIsRefused` |
| A starting node trusts no certificate that has expired | Holds | `TestWithoutATimeTheStoreCountsUnlessItAloneRulesOutTheNodeItself`, `TestACertificateThatExpiredWhileTheNodeWasDownStaysExpired` |
| A process without TLS finds its cluster beside a silent address | **Bug.** It is the price of taking no stranger. | `test_a_process_starts_though_its_list_has_a_silent_stranger` |
| A bad line leaves `lethe mcp` running | Holds | `TestABadLineIsAnsweredAndEndsNothing` |
| Slow lookups stop no join, and an old rename ties no write to another shard | Holds | `TestANodeJoinsThoughLookupsAreSlow`, `TestALossCanBeDeclaredThoughLookupsAreSlow`, `TestAnOldRenameTiesNoWriteToAnotherShard` |
| A restore keeps what was shortened and extended again | Holds | `TestARestoreOfAnOlderBackupThanTheLastRestoresKeepsWhatWasExtended` |
| A target that is behind is marked, and a restore from it refused | Holds. **Bug** within 6 s of the loss. | `TestATargetThatIsPutBackIsRefusedUntilItIsAdopted`; `TestNoEraseIsUndoneIfTheClusterIsLostRightAfterItAtAClone` |
| The raise brings each split record into its thread | **Bug** if two threads fit | `TestAThreadThatVersion5ReKeyedTakesPutsAfterTheRaise` |

## Contradictions

| Subject | What the manual now says |
|---|---|
| A refused write in the log | The leader's refusal has no name or content. A condition that fails only as the write applies leaves it in the log until a purge. |
| Erases in a restore; writes in a restore | Both pages point to the known issues, and a restore has the writes up to the time that it reports. |
| Waiting policies | Their changes are confirmed at the target. |
| Encryption | A target is encrypted if it was set with a key. |
| A handle's own erase | Only somebody else's erase stops a handle. |
| What a rollback proves | Each row under the re-key's names, moved or not |
| Wild clocks | One stops no cluster whose other nodes are up. |
| An expired certificate | A node whose own has expired asks its peers for the time, and then exits. |
| Failover | The measured times: under 0.2 s for a kill on one network, up to 1.5 s for a silence, and one or two seconds for a region |
| A re-key's pace | 3,200 rows a second holds while calls do not wait. |
| A key's rate | The Go client passes the refusal on, and the others wait. |

## What the store cannot know

Two cases have left that list, since a fix is possible: a deleted run's text after a restore, which a sweep could end, and a clone from the last 6 s, which a slower confirmation would.
So have the wrong clocks that nodes accept unasked. All three are known issues now.

package shard_test

import (
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/legible"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// Before store version 3 each row had a key, and a cluster may still be converting those.
// These stories hold for them too, so they run once more, on benches at version 2.
func TestStoriesOnOlderRows(t *testing.T) {
	longtest.Mark(t)
	for _, story := range []func(*testing.T){
		TestOneEraseAmongManyLeavesOutItsRow,
		TestEachAuditLooksAtAllTheEvidenceAgain,
		TestALostKeyOfTheAuditIsNotTakenForNoErase,
		TestWhatAPolicyHidAfterTheBackupStaysHidden,
		TestRestoreLowersNoCounter,
		TestRulesAreReportedOnlyOnceTheTargetHasThem,
		TestARepeatWaitsForTheNoteOfItsFirstAttempt,
		TestAnOverwrittenRowThatNoLongerFitsIsLeftOut,
		TestAnyLossAtTheTargetIsRefusedByName,
		TestAnEraseInARestoredClusterReachesTheOlderBackups,
		TestRetentionTakesErasedBytesOutOfTheTarget,
		TestRestoreIntoOtherRangesResumesWhereItStopped,
		TestEvidenceFollowsASplit,
		TestDamageStopsTheReplica,
		TestAStopFailsUnlessItHasDeletedTheBackups,
		TestWhatSurvivorsShipAfterTheClaimDoesNotCount,
		TestARehearsalChangesNothing,
		TestAClaimStopsStoreVersion2Too,
		TestASparseNamespaceIsListedByItsIndex,
		TestTheTurnToTheIndexLosesNoRow,
		TestPastErasesDoNotSlowAListEvenWithoutASweeper,
		TestARunOfDeadRows,
		TestAnIdleShardLogsNothing,
		TestAnEraseReachesThroughSourcesThatAreGoneOrRenamed,
		TestAWideEraseIsOneSmallEntryAndHidesAtOnce,
		TestABatchOfErasesDeletesABoundedNumberOfRows,
		TestLineagesAreBounded,
		TestAMigrationMayNotTakeTheNameOfAnExpiredSource,
		TestEvidenceAloneLeavesOutADerivedRow,
		TestRestoreLeavesOutWhatWentWithItsSource,
		TestARetryNeverAppliesTwice,
		TestRepeats,
		TestApplyRefusesAPutWithoutALifetime,
		TestBadReadsAreRefusedOnArrival,
		TestFence,
		TestABinaryStopsAtWhatItDoesNotKnow,
		TestANewOwnerNameIsNotServedWhileAnotherShardMayHaveIt,
		TestRollbackCountsWhatItDid,
		TestRollbackIsRefusedWithoutEvidence,
		TestPlantedQuarantineIsLeftOut,
		TestEvidenceAloneLeavesOutAnErasedRow,
		TestPlantedOldRevisionDoesNotReplaceALaterWrite,
		TestPhasesOutOfTurnAreIgnored,
		TestCollisionPointsToItsRow,
		TestBatchesAreBounded,
		TestRolledBackReleaseIsNotToldThatItsNamespaceIsEmpty,
		TestAListThatGoesOnAfterARollbackSkipsNoMatch,
		TestPolicyEndsWithItsRolledBackNames,
		TestRowsThatStayCostLittleOfThePace,
		TestSearchRanksOnlyTheEmbeddingsThatItSelects,
		TestDeadRecordsSwayNoScore,
		TestSearchAmongEmbeddingsOfAnotherSizeIsRefused,
		TestRetryAcrossASplitAppliesOnce,
		TestChildKeepsFencesAndLoggedTime,
		TestSplitInAPassCountsEachRowOnce,
		TestChildSweepsOnlyItsOwnRows,
		TestSlowLeaderCannotShowWhatAFastOneHid,
		TestARecordLivesUntilJustBeforeItsDeadline,
		TestEveryReadPassesTheBarrier,
		TestDeadlinesSurviveRestartsAndMigrations,
		TestLooseningAPolicyRevivesNothing,
		TestTighteningAPolicyGetsExistingRowsSwept,
		TestReplayFromAnyCrashGivesTheSameBytes,
		TestSpansCarryRowsAndErasesTogether,
	} {
		t.Run(storyName(story), story)
	}
}

func storyName(story func(*testing.T)) string {
	_, name, _ := strings.Cut(runtime.FuncForPC(reflect.ValueOf(story).Pointer()).Name(), "_test.Test")
	return name
}

func onOlderRows(t testing.TB) bool { return strings.HasPrefix(t.Name(), "TestStoriesOnOlderRows/") }

// rowsOf dumps an owner's rows in either layout.
func (b *bench) rowsOf(place memory.Hash) []pair {
	return b.dump(kv.Under(partOf(place, 'b')), layout.PackedRows(wire.Range{First: place.Point(), Last: place.Point()}))
}

// keepOwner returns what puts an owner's rows and keys back as they are now, but for its erase state.
func (b *bench) keepOwner(place memory.Hash) (putBack func()) {
	kept := append(b.rowsOf(place), b.dump(kv.Span{Start: partOf(place, 'c'), End: partOf(place, 0xff)})...)
	return func() {
		for _, p := range kept {
			b.store.plant(p)
		}
	}
}

// stored returns what is really on disk, lapsed rows and the log of tails included.
func (s *store) stored() (pairs []pair) {
	snapshot := s.engine.Snapshot()
	for key, value := range legible.Pairs(snapshot) {
		pairs = append(pairs, pair{string(key), string(value)})
	}
	must(0, snapshot.Close())
	return pairs
}

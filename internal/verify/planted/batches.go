package main

import "github.com/lanternway/lethe/internal/verify/check"

var batchBugs = []bug{
	{
		name: "repeat-reads-own-writes", promise: check.Linearizable,
		mistake: "The repeat of a batch answers its reads from after its writes.",
		edits:   []edit{{"store/shard/query/batch.go", `if repeat {`, `if false {`}},
	},
	{
		name: "repeat-overlooks-derived", promise: check.Linearizable,
		mistake: "A repeat says that there was no record where its own erase took a derived one.",
		edits:   []edit{{"store/shard/query/footprint.go", `derivedCount > 0 || !final`, `derivedCount > 0 && !final`}},
		test:    test{"store/shard", "TestARepeatRefusesTheReadOfWhatWentWithItsSource"},
	},
	{
		name: "batch-renewed-past-an-erase", promise: check.Gone,
		mistake: "A slow batch's reply gets a new validity although its records have been erased.",
		edits:   []edit{{"store/shard/query/recheck.go", `o.Epoch() != ownEpoch &&`, `o.Epoch() < ownEpoch &&`}},
		test:    test{"store/shard", "TestWhenABatchsReplyStillHolds"},
	},
	{
		name: "batch-trusts-an-old-deadline", promise: check.Gone,
		mistake: "A slow batch shows a memory whose deadline a touch has brought forward.",
		edits: []edit{{"base/memory/sighting.go", `		return false
	}
	return was.SameWrite(now) ||`, `		return !maybeErased
	}
	return was.SameWrite(now) ||`}},
		test: test{"node", "TestASlowBatchShowsNoMemoryThatHasGoneMeanwhile"},
	},
	{
		name: "batch-trusts-the-logged-time", promise: check.Gone,
		mistake: "A slow batch shows a memory that has expired since the shard's last entry.",
		edits:   []edit{{"store/shard/query/recheck.go", ` && !v.NeedsTime()`, ``}},
		test:    test{"store/shard", "TestWhenABatchsReplyStillHolds"},
	},
	{
		name: "follow-up-keeps-old-deadlines", promise: check.Gone,
		mistake: "A lapsed list gets a new validity, but shows deadlines that have passed.",
		edits:   []edit{{"session/ranking.go", `was.Outdated(present) {`, `was.Outdated(present) && r.followUp[i].Kind == wire.Get {`}},
		test:    test{"session", "TestALapsedReplyShowsItsOwnDeadlinesUnlessTheyHavePassed"},
	},
	{
		name: "repeat-overtakes-batch", promise: check.Gone,
		mistake: "A repeat is acknowledged while the first attempt may still hand on what it erased.",
		edits:   []edit{{"node/write/stages.go", `case s.answering[w.id()]`, `case false`}},
		test:    test{"node", "TestNoRepeatOvertakesABatchThatIsBeingAnswered"},
	},
	{
		name: "stop-overtakes-batch", promise: check.Available,
		mistake: "A planned stop hands a shard over while a batch is being answered, which then loses its reads.",
		edits:   []edit{{"node/handover.go", `now >= n.leaveBy ||`, `true ||`}},
		test:    test{"node", "TestAPlannedStopAnswersItsBatchesBeforeItHandsOver"},
	},
	{
		name: "key-forgotten-by-rename", promise: check.Linearizable,
		mistake: "A client does not ask whether an owner's former place remembers an idempotency key.",
		edits:   []edit{{"session/inquiry.go", `if !c.keyed ||`, `if true ||`}},
		test:    test{"session", "TestAKeyedWriteAsksItsOwnersFormerPlace"},
	},
	{
		name: "shard-forgets-former-place", promise: check.Linearizable,
		mistake: "A shard applies a request again that it remembers at the owner's former place.",
		edits:   []edit{{"store/shard/retry.go", `err != nil || m != nil {`, `err != nil && m != nil {`}},
		test:    test{"store/shard", "TestAKeyDoesNotApplyAgainUnderARenamedOwner"},
	},
	{
		name: "batch-scans-as-it-applies", promise: check.Available,
		mistake: "Every replica runs a batch's scans while it applies the entry.",
		edits:   []edit{{"store/shard/query/batch.go", `if s.Rules.Strict() {`, `if false {`}},
		test:    test{"store/shard", "TestNoScanHoldsUpTheLog"},
	},
	{
		name: "touch-forgets-its-content", promise: check.Saved,
		mistake: "A second touch looks for the value under the revision of the first.",
		edits:   []edit{{"store/barrier/touch.go", `old.contentRevision()`, `old.revision`}},
		test:    test{"store/shard", "TestATouchedRecordsContentGoesWithIt"},
	},
	{
		name: "rollback-forgets-renewals", promise: check.Saved,
		mistake: "A rollback judges a quarantined copy by the deadline that it had before its renewals.",
		edits:   []edit{{"store/barrier/frozen_quarantine.go", `kept != nil && l.owner.Plain`, `false`}},
		test:    test{"store/shard", "TestRenewalLastsThroughARollback"},
	},
	{
		name: "request-work-unbounded", promise: check.Available,
		mistake: "A small request may make every replica copy gigabytes.",
		edits:   []edit{{"store/shard/work.go", ` || m.bytes > maxWorkBytes`, ``}},
		test:    test{"store/shard", "TestTouchesOfLargeValuesAreBounded"},
	},
	{
		name: "erase-sweeps-without-bound", promise: check.Available,
		mistake: "An erase behind many others deletes all of its rows in its own entry.",
		edits:   []edit{{"store/barrier/erased.go", `doublings = min(doublings, maxDoublings)`, ``}},
		test:    test{"store/shard", "TestErasesThatOutrunTheSweeperAreBounded"},
	},
}

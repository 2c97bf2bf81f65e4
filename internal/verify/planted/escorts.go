package main

import "github.com/lanternway/lethe/internal/verify/check"

const withoutIncrements = "TestARestoreWithoutIncrementsHasWhatGoesWithAnErase"

// These aim at the records that go with an erase, and at the reports that a repair keeps.
var escortBugs = []bug{
	{
		name: "restore-takes-no-escort", promise: check.Saved,
		mistake: "A restore takes an erase without the records that went with it.",
		edits:   []edit{{"backup/escort_load.go", `takes, binds := l.plan.Escorts, false`, `takes, binds := false, false`}},
		sign:    sign{"a restore lost the first half of a move", "with only its escorts loses"},
	},
	{
		name: "repair-takes-no-escort", promise: check.Saved,
		mistake: "A repair takes an erase without the records that went with it.",
		edits:   []edit{{"backup/catch_up.go", `if record.UpdatedAt <= lostAfter || `, `if true || `}},
		sign:    sign{"a repair lost the first half of a move", "repair: it keeps an erase"},
	},
	{
		name: "repair-adopts-an-erased-escort", promise: check.Gone,
		mistake: "A repair stores a record that went with one erase, though a later one has taken it.",
		edits:   []edit{{"backup/catch_up.go", ` || h.erased(record, chapter) {`, ` {`}},
		test:    test{"node", "TestARepairHasWhatGoesWithAnErase"},
	},
	{
		name: "escort-replaces-nothing", promise: check.Linearizable,
		mistake: "A restore has a record that went with an erase beside the older one of its name.",
		edits:   []edit{{"backup/escort_load.go", `alive && replaced {`, `alive && replaced && false {`}},
		test:    test{"node", withoutIncrements},
	},
	{
		name: "escort-meets-earlier-notes", promise: check.Saved,
		mistake: "A record that went with an erase ends by the deadline of an earlier one of its name.",
		edits:   []edit{{"backup/deadlines.go", `from := s.from`, `from := 0`}},
		test:    test{"node", withoutIncrements},
	},
	{
		name: "escort-skips-later-notes", promise: check.Gone,
		mistake: "A record that went with an erase outlives a later shortening.",
		edits:   []edit{{"backup/deadlines.go", `return h.notes[i].Time > t })`, `return false })`}},
		test:    test{"node", withoutIncrements},
	},
	{
		name: "escort-in-the-clear", promise: check.Gone,
		mistake: "Evidence holds records that the end of their backup does not take.",
		edits:   []edit{{"backup/escort_send.go", `e.Sealed, e.Items = key.seal(e.Items), nil`, `e.Sealed = key.seal(e.Items)`}},
		test:    test{"node", "TestAnEscortIsNoiseWithoutItsBackup"},
	},
	{
		name: "restore-takes-a-lost-escort", promise: check.Gone,
		mistake: "A restore takes records that a repair has lost, and for which no evidence speaks.",
		edits:   []edit{{"backup/escort.go", `return f.Range.Contains(place) && `, `return false && `}},
		test:    test{"node", "TestARestoreTakesNoEscortThatARepairHasLost"},
	},
	{
		name: "second-restore-forgets-the-escorts", promise: check.Gone,
		mistake: "A restore without escorts brings back the older form of a record that an earlier restore took with them, and that has ended there.",
		edits:   []edit{{"backup/escort_load.go", `binds || took`, `false`}},
		test:    test{"store/shard", "TestASecondRestoreGoesByTheEscortsOfTheFirst"},
	},
	{
		name: "restore-takes-escorts-that-an-earlier-one-left", promise: check.Gone,
		mistake: "A restore takes records that the restored cluster never had, and for which its evidence cannot speak.",
		edits:   []edit{{"backup/escort_load.go", `takes && (took || `, `takes && (true || `}},
		test:    test{"store/shard", "TestNoRestoreTakesEscortsThatAnEarlierOneHasLeft"},
	},
	{
		name: "escort-extends-who-has-left", promise: check.Gone,
		mistake: "A record that has left its thread lives on with it, by the deadline that an escort brings.",
		edits:   []edit{{"backup/deadlines.go", `s.stale && `, `false && `}},
		test:    test{"store/shard", "TestARestoresEscortExtendsNoRecordThatHasLeftItsThread"},
	},
	{
		name: "escort-takes-a-conversations-last-steps", promise: check.Saved,
		mistake: "A restore has a conversation's last steps without those before them, so that it cannot be read.",
		edits:   []edit{{"store/barrier/carry.go", ` || row.name.Namespace.InsideConversation()`, ``}},
		test:    test{"node", "TestNoEscortLeavesAHoleInAConversation"},
	},
	{
		name: "light-run-replaces-its-escort", promise: check.Saved,
		mistake: "Notes that have overtaken an escort land on it, so that a restore loses the move.",
		edits:   []edit{{"backup/unmarked.go", `name += lightSuffix`, `name += ""`}},
		test:    test{"node/evidence", "TestAnEscortThatArrivesAsItIsOvertakenStopsNoEraseAndIsKept"},
	},
	{
		name: "race-for-a-key-drops-escorts", promise: check.Saved,
		mistake: "A shard that loses the race for the key of escorts goes on without, so that a restore loses a move.",
		edits:   []edit{{"backup/escort.go", `if key == nil && errors.Is(failure, ErrChanged) {`, `if false {`}},
		test:    test{"node", "TestNoEscortStaysBehindWhileShardsRaceToMakeTheKey"},
	},
	{
		name: "repair-enters-no-erase", promise: check.Saved,
		mistake: "The feed lacks the erases that a repair's survivor has missed.",
		edits:   []edit{{"store/shard/repair.go", `if note.Erasure != nil {`, `if false {`}},
		sign:    sign{"a repair lost an entry of the feed", "repair: the feed has lost"},
	},
	{
		name: "collided-shard-moves", promise: check.Saved,
		mistake: "A shard that has found a collision begins the rollback of the others as if it had moved its rows.",
		edits:   []edit{{"store/migrate/migrate.go", `if order.Collided && order.Seq == r.Seq && r.objects() {`, `if false {`}},
		test:    test{"store/shard", "TestAShardWithACollisionFollowsTheRollbackOfTheOthers"},
	},
	{
		name: "repair-forgets-a-purge", promise: check.Saved,
		mistake: "A repair takes a receipt from purged back to erased.",
		edits:   []edit{{"store/shard/purge.go", `if note.Purged == nil {`, `if true {`}},
		test:    test{"node", "TestARepairTakesBackNoPurge"},
	},
	{
		name: "old-disk-counts-as-purged", promise: check.Gone,
		mistake: "A repair from an old disk takes over the purges that its node had made on a newer one.",
		edits:   []edit{{"store/purge/ledger.go", ` && l[i].Through <= swept`, ``}},
		test:    test{"node", "TestARepairFromAnOldDiskTakesOverNoPurgeOfItsNode"},
	},
	{
		name: "purge-shown-before-its-note", promise: check.Saved,
		mistake: "A receipt says purged while the target does not know that.",
		edits:   []edit{{"store/shard/purge.go", `if owed {`, `if owed && false {`}},
		test:    test{"node", "TestAReceiptSaysPurgedOnlyOnceTheTargetKnows"},
	},
}

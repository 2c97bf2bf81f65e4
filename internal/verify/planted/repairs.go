package main

import "github.com/lanternway/lethe/internal/verify/check"

var repairRevives = sign{"a repair revived a record", "repair: it revives"}

// These aim at the proof of a repair, and at what keeps the lost replicas out.
var repairBugs = []bug{
	{
		name: "repair-trusts-its-survivor", promise: check.Gone,
		mistake: "A survivor counts the erases that it has missed, and keeps their records.",
		edits:   []edit{{"backup/catch_up.go", `if h.erased(&record, chapter) {`, `if false {`}},
		sign:    repairRevives,
	},
	{
		name: "repair-keeps-a-long-deadline", promise: check.Gone,
		mistake: "A survivor does not shorten a deadline that it has missed.",
		edits:   []edit{{"backup/catch_up.go", `live.CutTo(&record)`, ``}},
		test:    test{"node", "TestARepairLosesOnlyThePutsThatItsSurvivorMissed"},
	},
	{
		name: "repair-repeats-revisions", promise: check.Linearizable,
		mistake: "A repaired shard gives out the revisions of its lost puts again.",
		edits:   []edit{{"store/shard/repair.go", `r.Repair, r.RevisionBase = repair, uint64(st.time)`, `r.Repair = repair`}},
		test:    test{"node", "TestARepairLosesOnlyThePutsThatItsSurvivorMissed"},
	},
	{
		name: "repair-skips-a-policy", promise: check.Gone,
		mistake: "A survivor that has missed a policy is taken all the same.",
		edits:   []edit{{"store/shard/repair.go", `case era.Policies.Revision != now.Policies.Revision:`, `case false:`}},
		test:    test{"node", "TestARefusedRepairChangesNothing"},
	},
	{
		name: "repair-leaves-the-journal-open", promise: check.Gone,
		mistake: "Lost nodes that still run go on confirming erases.",
		edits:   []edit{{"backup/repair.go", `repairs = max(repairs, flag.last)`, `_ = flag`}},
		test:    test{"node", "TestTheLostNodesConfirmNoEraseAndStopOnceTheyAreHeard"},
	},
	{
		name: "restore-reads-void-notes", promise: check.Saved,
		mistake: "A restore reads a lost leader's shipment that has landed after the repair.",
		edits:   []edit{{"backup/repair.go", `r.first <= note && note < r.first+maxShipment`, `false`}},
		test:    test{"node", "TestAShipmentThatLandsAfterARepairSpoilsNoRestore"},
	},
	{
		name: "restore-keeps-a-lost-extension", promise: check.Gone,
		mistake: "The journal keeps an extension that a repair has lost.",
		edits:   []edit{{"backup/catch_up.go", `return n.Until != 0 || n.Anew`, `return false`}},
		test:    test{"node", "TestARestoreAfterARepairGoesByNoLostExtension"},
	},
	{
		name: "lost-put-is-retried", promise: check.Gone,
		mistake: "A retry of a lost put brings back what a missed erase has taken.",
		edits:   []edit{{"store/shard/repair.go", `return errMayRepeatLostPut, nil`, `return nil, nil`}},
		test:    test{"node", "TestARetryOfALostPutRevivesNothing"},
	},
	{
		name: "second-repair-forgets-the-first", promise: check.Gone,
		mistake: "After a second repair, a retry undoes what the first has kept.",
		edits:   []edit{{"store/shard/lost_keys.go", `repair.Count > 1`, `false`}},
		test:    test{"node", "TestRetriesUndoNothingAfterASecondRepair"},
	},
	{
		name: "restore-follows-the-lost-nodes", promise: check.Saved,
		mistake: "A restore takes the increments of lost nodes that still run, in place of the repaired shard's.",
		edits:   []edit{{"backup/search.go", ` || l.Repairs < r.part.Repairs`, ``}},
		test:    test{"node", "TestARestoreTakesNoWritesOfTheLostNodes"},
	},
	{
		name: "only-voter-drops-its-log", promise: check.Saved,
		mistake: "A repeated repair drops what the only voter had confirmed and not yet stored.",
		edits:   []edit{{"raft/replica/refound.go", `len(r.Voters) > 1 || !r.Stranded()`, `true`}},
		test:    test{"node", "TestARepeatedRepairKeepsWhatTheOnlyVoterHasConfirmed"},
	},
	{
		name: "survivor-trusts-an-old-disk", promise: check.Gone,
		mistake: "The only voter of a repaired shard serves after a reboot, with nobody to ask.",
		edits:   []edit{{"raft/replica/refound.go", `return r.Version > 0`, `return false`}},
		test:    test{"node", "TestTheOnlyVoterProvesItsDiskAgainAfterAReboot"},
	},
}

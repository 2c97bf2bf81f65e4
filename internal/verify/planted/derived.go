package main

import "github.com/lanternway/lethe/internal/verify/check"

var derivedBugs = []bug{
	{
		name: "lineage-is-not-transitive", promise: check.Gone,
		mistake: "A record keeps its sources, and not theirs.",
		edits:   []edit{{"store/shard/derive.go", `append(append(lineage.Ancestors, origin), inherited.Ancestors...)`, `append(lineage.Ancestors, origin)`}},
	},
	{
		name: "touch-drops-sources", promise: check.Gone,
		mistake: "A touch saves the record again without its lineage.",
		edits:   []edit{{"store/shard/put.go", `lineage = live.Lineage()`, ``}},
	},
	{
		name: "erased-source-accepted", promise: check.Gone,
		mistake: "A summary is saved although its source has been erased meanwhile.",
		edits:   []edit{{"store/shard/derive.go", `if i < len(op.Sources) {`, `if _, alive := w.owner.Alive(name); alive && i < len(op.Sources) {`}},
	},
	{
		name: "source-forgets-other-name", promise: check.Gone,
		mistake: "A key erase looks for descendants under the name that it was given, whatever the re-keys.",
		edits:   []edit{{"store/shard/erase.go", `w.eraseDerived(w.names().Origin(current),`, `w.eraseDerived(name.Source(),`}},
	},
	{
		name: "namespace-erase-does-not-cascade", promise: check.Gone,
		mistake: "Only the erase of a key reaches derived records.",
		edits:   []edit{{"store/shard/erase.go", `w.eraseDerived(memory.Source{Namespace: name.Namespace}, at)`, `nil`}},
	},
	{
		name: "descendants-wait-for-the-sweeper", promise: check.Gone,
		mistake: "The barrier does not know the rule, so derived rows stay visible until they are swept.",
		edits: []edit{
			{"store/barrier/barrier.go", `|| o.erasedWithSource(row) != nil`, ``},
			{"store/barrier/cascade.go", `if _, alive := o.Reap(row); alive {`, "if o.erasedWithSource(row) != nil { o.Delete(row, Erased) } else {"},
		},
		test: test{"store/shard", "TestAWideEraseIsOneSmallEntryAndHidesAtOnce"},
	},
	{
		name: "feature-served-before-the-fence", promise: check.Fenced,
		mistake: "A shard goes by its binary, and takes a write that its older replicas could not read.",
		edits:   []edit{{"store/shard/rules/fences.go", `if version <= r.StoreFence() {`, `if version <= memory.StoreVersion {`}},
		test:    test{"store/shard", "TestWhatNeedsFloor8IsRefusedAtFloor7"},
	},
	{
		name: "old-node-keeps-its-vote", promise: check.Fenced,
		mistake: "A node below the store floor is heeded until it stops.",
		edits:   []edit{{"node/version.go", `mail.StoreVersion >= max(n.storeFence(), n.oldestFloor()) ||`, `true ||`}},
		test:    test{"node", "TestNodeBelowTheFloorHasNoVote"},
	},
	{
		name: "rollback-proof-skips-ancestors", promise: check.ProvenRollback,
		mistake: "A rollback holds only a row's own names against the evidence.",
		edits:   []edit{{"store/migrate/rollback.go", `live.Name(), live.Lineage(),`, `live.Name(), barrier.Lineage{},`}},
		test:    test{"store/shard", "TestEvidenceAloneLeavesOutADerivedRow"},
	},
	{
		name: "restore-skips-ancestors", promise: check.Gone,
		mistake: "A restore holds only a row's own names against the evidence.",
		edits:   []edit{{"backup/prove.go", `record.Name, record.Lineage,`, `record.Name, barrier.Lineage{},`}},
		test:    test{"store/shard", "TestRestoreLeavesOutWhatWentWithItsSource"},
	},
	{
		name: "restore-forgets-later-sources", promise: check.Gone,
		mistake: "A record that was given a source after the backup comes back, although it went with that source.",
		edits:   []edit{{"store/shard/put.go", `w.notes.Lineage(live, lineage)`, ``}},
		test:    test{"store/shard", "TestRestoreLeavesOutWhatWentWithItsSource"},
	},
}

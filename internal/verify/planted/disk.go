package main

import "github.com/lanternway/lethe/internal/verify/check"

var filterModel = test{"io/disk", "TestFilterHidesNoKey"}

// The simulator's store is in memory, so tests of package disk catch these.
var diskBugs = []bug{
	{
		name: "sync-only-writes", promise: check.Saved,
		mistake: "A sync writes the commit log and does not wait for the disk.",
		edits: []edit{{"io/disk/tail.go",
			`cmp.Or(err, t.file.SyncData())`,
			`cmp.Or(err, nil)`}},
		test: test{"io/disk", "TestPowerLossKeepsWholeBatchesInOrder"},
	},
	{
		name: "direct-write-drops-its-neighbours", promise: check.Saved,
		mistake: "A frame that is written straight to the disk wipes out the earlier ones in its block.",
		edits: []edit{{"io/disk/tail.go",
			`, t.block, frame)`,
			`, make([]byte, len(t.block)), frame)`}},
		test: test{"io/disk", "TestEveryWayOfWritingTheLogAgrees"},
	},
	{
		name: "direct-write-not-synced", promise: check.Saved,
		mistake: "A frame that is written straight to the disk may still be in the disk's cache when it is acknowledged.",
		edits:   []edit{{"io/disk/direct_linux.go", `|unix.O_DSYNC`, ``}},
		test:    test{"io/disk", "TestADirectWriteAsksTheKernelToSync"},
	},
	{
		name: "declined-write-passes-for-done", promise: check.Saved,
		mistake: "A frame that the kernel has declined to write directly is acknowledged all the same.",
		edits:   []edit{{"io/disk/direct_linux.go", "be written through it\n\t\treturn false,", "be written through it\n\t\treturn true,"}},
		test:    test{"io/disk", "TestAFrameThatTheKernelDeclinesIsSyncedTheOrdinaryWay"},
	},
	{
		name: "damage-passes-for-a-torn-tail", promise: check.Saved,
		mistake: "A start drops every commit after a damaged frame.",
		edits:   []edit{{"io/disk/frame.go", `return errNotLast`, `return nil`}},
		test:    test{"io/disk", "TestDamageBeforeASoundFrameIsNoTornTail"},
	},
	{
		name: "lone-node-ignores-its-witness", promise: check.Saved,
		mistake: "A sole voter serves a store that lacks writes which it has confirmed.",
		edits:   []edit{{"node/disk.go", `return ErrBehindWitness`, `return nil`}},
		test:    test{"node", "TestASoleVoterThatIsBehindItsWitnessDoesNotOpen"},
	},
	{
		name: "no-reserve", promise: check.Available,
		mistake: "A store whose disk has filled cannot start, and so cannot free its garbage.",
		edits:   []edit{{"io/disk/reserve.go", `file.Preallocate(0, due), `, ``}},
		test:    test{"io/disk", "TestAStoreOnAFullDiskOpensAndFreesItsGarbage"},
	},
	{
		name: "flush-overtakes-log", promise: check.Saved,
		mistake: "A table holds the state after Raft entries that were never synced.",
		edits: []edit{{"io/disk/disk.go",
			`o.FS = pebbleFS{o.FS, &s.log}`,
			``}},
		test: test{"io/disk", "TestFlushDoesNotOvertakeTheLog"},
	},
	{
		name: "log-removed-before-flush", promise: check.Saved,
		mistake: "A file of the commit log is deleted while Pebble has its writes only in memory.",
		edits: []edit{{"io/disk/recover.go",
			`OnlyReadGuaranteedDurable: true`,
			``}},
		test: test{"io/disk", "TestPowerLossKeepsEntriesWithTheirState"},
	},
	{
		name: "shed-drops-entries", promise: check.Saved,
		mistake: "A quiet group's entries go with the file that they were written to.",
		edits: []edit{{"io/disk/shed.go",
			`s.entries.before(end)`,
			`s.entries.before(0)`}},
		test: test{"io/disk", "TestShedLogLeavesNoOldFile"},
	},
	{
		name: "shed-passes-rot-on", promise: check.Saved,
		mistake: "An entry that has rotted in the commit log gets a good checksum from Pebble.",
		edits:   []edit{{"io/disk/shed.go", `ref.check(value), `, ``}},
		test:    test{"io/disk", "TestEntryThatRotsIsNotShed"},
	},
	{
		name: "place-misses-its-heads", promise: check.Linearizable,
		mistake: "The snapshot of a place lacks the erase state that has yet to reach Pebble.",
		edits:   []edit{{"io/disk/snapshot.go", `key); found {`, `key); found && false {`}},
		test:    test{"io/disk", "TestSnapshotOfAPlaceKeepsTheHeadsOfItsMoment"},
	},
	{
		name: "filter-misses-commits", promise: check.Linearizable,
		mistake: "A name that was written after its family was read into the filter passes for absent.",
		edits: []edit{{"io/disk/pending.go",
			`s.filter.follow(ws)`,
			``}},
		test: filterModel,
	},
	{
		name: "filter-trusted-early", promise: check.Linearizable,
		mistake: "The filter answers for a family that it has yet to read.",
		edits: []edit{{"io/disk/filter.go",
			`fam != nil && fam.complete &&`,
			`fam != nil && fam.followed &&`}},
		test: filterModel,
	},
}

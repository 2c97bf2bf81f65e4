package main

import "github.com/lanternway/lethe/internal/verify/check"

var ingestOrder = test{"io/disk", "TestIngestedKeysLieAboveEarlierCommitsAndOutliveAPowerLoss"}

var snapshotBugs = []bug{
	{
		name: "snapshot-carries-lapsed-rows", promise: check.Gone,
		mistake: "A page travels with its lapsed rows, whose purge the receiver may have confirmed.",
		edits:   []edit{{"store/packed/departure.go", `return hidden || lapses <= d.now`, `return hidden || lapses == 0`}},
		test:    packedModel,
	},
	{
		name: "snapshot-keeps-dead-postings", promise: check.Linearizable,
		mistake: "An owner's index does not follow the rows that its pages have lost on the way.",
		edits:   []edit{{"store/packed/arrival.go", `len(o.toggles) > 0 {`, `false {`}},
		test:    packedModel,
	},
	{
		name: "arrived-segments-uncounted", promise: check.Gone,
		mistake: "The segments of a snapshot never join the store's, so no purge empties them.",
		edits:   []edit{{"store/packed/arrival.go", `s.numbers.keep(a.values.sizes)`, ``}},
		test:    packedModel,
	},
	{
		name: "ingest-below-its-deletes", promise: check.Saved,
		mistake: "A snapshot's keys reach Pebble before the deletion of the old state does.",
		edits:   []edit{{"io/disk/ingest.go", `s.drain() //`, `//`}},
		test:    ingestOrder,
	},
	{
		name: "ingest-unflushed", promise: check.Saved,
		mistake: "An install ends while its tables wait behind a memtable, which a power loss takes.",
		edits:   []edit{{"io/disk/ingest.go", `err := s.db.Flush(); err != nil`, `false`}},
		test:    ingestOrder,
	},
	{
		name: "filter-misses-ingested-ids", promise: check.Linearizable,
		mistake: "The filter of absent keys hides the request ids of a snapshot, so a repeat applies twice.",
		edits:   []edit{{"io/disk/ingest.go", `s.filter.forget(); err`, `err`}},
		test:    test{"io/disk", "TestIngestedKeysPassTheFilter"},
	},
	{
		name: "only-the-sender-keeps-its-log", promise: check.Available,
		mistake: "Followers trim the entries after a copy, so a change of leader begins it anew.",
		edits:   []edit{{"node/receivers.go", `(follows || r.dueAt != 0)`, `follows`}},
		test:    test{"node", "TestACopyOutlivesItsLeadersTerm"},
	},
	{
		name: "slow-copy-fills-the-disks", promise: check.Available,
		mistake: "All members keep their logs for a copy that comes more slowly than those grow.",
		edits:   []edit{{"node/copies.go", `g.outruns(copying) || `, ``}},
		test:    test{"node", "TestNoLogIsKeptForACopyThatItOutruns"},
	},
	{
		name: "copy-below-the-floor", promise: check.Saved,
		mistake: "A node that version 4 may yet run on switches to a copy that only version 5 can finish.",
		edits:   []edit{{"node/copies.go", `case n.storeFence() < memory.PlainVersion:`, `case false:`}},
		test:    test{"node", "TestANodeThatHasMissedTheFloorTakesChunks"},
	},
	{
		name: "urgent-copy-waits", promise: check.Available,
		mistake: "A shard that can commit nothing shares the node's rate with a move.",
		edits:   []edit{{"node/transfer/receiver.go", `if first.need > c.need {`, `if false {`}},
		test:    test{"node/transfer", "TestCopiesGoByNeed"},
	},
	{
		name: "copy-holds-up-a-followers-purge", promise: check.Available,
		mistake: "A follower's pass waits for as long as a copy takes, and all its node's shards miss their deadline.",
		edits:   []edit{{"node/upkeep/purge.go", ` && k.waitsForCopy(t.of.id, now-p.running.trimAt)`, ``}},
		test:    test{"node", "TestASlowCopyHoldsUpNoFollowersPurge"},
	},
	{
		name: "former-leader-keeps-purged-files", promise: check.Available,
		mistake: "A former leader keeps the files of a slow copy, so its pass does not end.",
		edits:   []edit{{"node/transfer/sender.go", `!worth(src.group, src.openedAt)`, `false`}},
		test:    test{"node", "TestASlowCopyHoldsUpNoFollowersPurge"},
	},
	{
		name: "cleared-beside-a-staged-copy", promise: check.Gone,
		mistake: "A node whose move was called off says that it has nothing, while the copy is still on its disk.",
		edits:   []edit{{"node/transfer/receiver.go", `if c.group != wire.ControlGroup {`, `if false {`}},
		test:    test{"node", "TestANodeIsNotClearedBesideAStagedCopy"},
	},
}

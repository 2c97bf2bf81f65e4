package main

import "github.com/lanternway/lethe/internal/verify/check"

var ledgerLost = sign{"a restore lacked an entry of the ledger", "its ledger lacks"}

var feedBugs = []bug{
	{
		name: "feed-passes-a-shard", promise: check.Gone,
		mistake: "A page of the feed ends beyond what one shard has vouched for.",
		edits:   []edit{{"edge/feed/feed.go", `case s.through.Compare(end) < 0:`, `case false && s.through.Compare(end) < 0:`}},
	},
	{
		name: "feed-misses-a-child", promise: check.Gone,
		mistake: "A follower asks only the shards of its own map.",
		edits:   []edit{{"edge/feed/feed.go", `if report.Range.Last < asked.Last {`, `if false {`}},
	},
	{
		name: "feed-vouches-for-unlogged-time", promise: check.Gone,
		mistake: "A shard calls its ledger complete up to the present, although a leader with a slower clock may follow.",
		edits:   []edit{{"store/shard/erasures.go", `case until > s.time:`, `case false:`}},
		test:    test{"store/shard", "TestAnIdleShardLogsTheTimeThatItVouchesFor"},
	},
	{
		name: "feed-skips-the-target", promise: check.Gone,
		mistake: "The feed shows an erase that a restore would undo, and whose cursor that would refuse.",
		edits:   []edit{{"node/receipt.go", `len(report.Entries) == 0 {`, `len(report.Entries) >= 0 {`}},
		test:    test{"node", "TestTheFeedShowsNoEraseThatARestoreWouldUndo"},
	},
	{
		name: "backup-without-the-ledger", promise: check.Gone,
		mistake: "A backup leaves out the ledger.",
		edits:   []edit{{"backup/write.go", `w.fillLedger() && `, ``}},
		sign:    ledgerLost,
	},
	{
		name: "evidence-without-the-ledger", promise: check.Gone,
		mistake: "The erases since a backup are missing from a restored ledger.",
		edits:   []edit{{"store/shard/erasures.go", `w.notes.Enter(&e)`, ``}},
		sign:    ledgerLost,
	},
	{
		name: "restore-forgets-what-was-dropped", promise: check.Gone,
		mistake: "A restored cluster takes a cursor that had become too old.",
		edits:   []edit{{"store/erasures/erasures.go", `Oldest: 1, Dropped: dropped`, `Oldest: 1`}},
		test:    test{"store/shard", "TestACursorIsTooOldOnlyOnceALaterEntryIsDropped"},
	},
	{
		name: "lost-disks-count-as-purged", promise: check.Gone,
		mistake: "A restored cluster answers for the lost one's disks with its own.",
		edits:   []edit{{"store/shard/receipt.go", `if r.ofLostCluster(op.ErasedAt) {`, `if false {`}},
		test:    test{"store/shard", "TestALostClustersReceiptIsPurgedOnlyOnAnOperatorsWord"},
	},
}

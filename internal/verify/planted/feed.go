package main

import "github.com/lanternway/lethe/internal/verify/check"

var feedBugs = []bug{
	{
		name: "feed-passes-a-shard", promise: check.Gone,
		mistake: "A page of the feed ends beyond what one shard has vouched for.",
		edits:   []edit{{"edge/feed/feed.go", `case s.through.Compare(end.After) < 0:`, `case false && s.through.Compare(end.After) < 0:`}},
	},
	{
		name: "feed-misses-a-child", promise: check.Gone,
		mistake: "A follower asks only the shards of its own map.",
		edits:   []edit{{"edge/feed/feed.go", `if report.Range.Last < asked.Last {`, `if false {`}},
	},
	{
		name: "feed-passes-a-repair", promise: check.Gone,
		mistake: "A cursor stays good though a repair has lost entries after it.",
		edits:   []edit{{"edge/feed/feed.go", `case !p.from.first:`, `case false:`}},
		test:    test{"edge/feed", "TestACursorIsVoidOnceAShardMayLackALaterEntry"},
	},
	{
		name: "feed-vouches-for-unlogged-time", promise: check.Gone,
		mistake: "A shard calls its ledger complete up to the present, although a leader with a slower clock may follow.",
		edits:   []edit{{"store/shard/erasures.go", `case until > s.time:`, `case false:`}},
		test:    test{"store/shard", "TestAnIdleShardLogsTheTimeThatItVouchesFor"},
	},
	{
		name: "proof-purges-a-lost-cluster", promise: check.Gone,
		mistake: "A restored cluster signs for the lost one's disks by what its own have purged.",
		edits:   []edit{{"store/shard/receipt.go", ` && !s.Restored`, ``}},
		test:    test{"store/shard", "TestAStatementSaysPurgedOnlyOfThisClustersDisks"},
	},
	{
		name: "feed-skips-the-target", promise: check.Gone,
		mistake: "The feed shows an erase that a restore would undo.",
		edits:   []edit{{"node/receipt.go", `len(report.Entries) == 0 {`, `len(report.Entries) >= 0 {`}},
		test:    test{"node", "TestTheFeedShowsNoEraseThatARestoreWouldUndo"},
	},
}

package main

import "github.com/lanternway/lethe/internal/verify/check"

var feedBugs = []bug{
	{
		name: "feed-passes-a-shard", promise: check.Gone,
		mistake: "A page of the feed ends beyond what one shard has vouched for.",
		edits:   []edit{{"session/feed/feed.go", `case s.through.Compare(end.After) < 0:`, `case false && s.through.Compare(end.After) < 0:`}},
	},
	{
		name: "feed-misses-a-child", promise: check.Gone,
		mistake: "A follower asks only the shards of its own map.",
		edits:   []edit{{"session/feed/feed.go", `if report.Range.Last < asked.Last {`, `if false {`}},
	},
	{
		name: "feed-passes-a-repair", promise: check.Gone,
		mistake: "A cursor stays good though a repair has lost entries after it.",
		edits:   []edit{{"session/feed/feed.go", `case !p.from.first:`, `case false:`}},
		test:    test{"session/feed", "TestACursorIsVoidOnceAShardMayLackALaterEntry"},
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
	{
		name: "tenant-erase-sees-one-layout", promise: check.Gone,
		mistake: "A list of owners by prefix tries only the name of the caller's version.",
		edits: []edit{{"store/shard/query/owners.go", `name, ok := r.shownAs(live.Name(), hasPrefix); ok`,
			`name, _ := r.shownAs(live.Name(), func(memory.Name) bool { return true }); hasPrefix(name)`}},
		test: test{"../cmd/lethe", "TestATenantsEraseTakesAnOwnerByEitherNameOfAnOpenRekey"},
	},
	{
		name: "bulk-erase-skips-a-failure", promise: check.Gone,
		mistake: "The owners to go on with lack the one whose erase has failed.",
		edits:   []edit{{"../cmd/lethe/erase_bulk.go", `return result.Error`, `b.receipted[result.Owner] = true; return result.Error`}},
		test:    test{"../cmd/lethe", "TestAListIsErasedOnlyIfAllOfItCanBeReadAndSaysWhereToGoOn"},
	},
	{
		name: "stats-count-the-dead", promise: check.Gone,
		mistake: "An owner's count takes every row that no sweep has deleted yet.",
		edits: []edit{{"store/shard/query/stats.go", `	result.Report = codec.Append(nil, &stats)`,
			`	for row := range s.owner.Rows(s.view.Names.Reach(s.scope, false), s.walk.next) {
		if _, live := s.visible(row); !live {
			stats.Memories++
		}
	}
	result.Report = codec.Append(nil, &stats)`}},
		test: test{"store/shard", "TestStatsCountNoDeadRowBeforeItsSweep"},
	},
	{
		name: "stats-tell-a-layout", promise: check.Linearizable,
		mistake: "After a re-key of fields, a count's last page has the layout where the next page belongs, so the count never ends.",
		edits: []edit{{"store/shard/query/stats.go", `	var stats wire.Stats`, `	var stats wire.Stats
	result.SetLayout(len(s.rules.Renames), false)`}},
		test: test{"store/shard", "TestTheLastPageOfStatsNamesNoNextAfterAReKeyOfFields"},
	},
}

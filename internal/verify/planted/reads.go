package main

import "github.com/lanternway/lethe/internal/verify/check"

// What reads remember to be quick: gaps and indexes.
var readBugs = []bug{
	{
		name: "gap-hides-live-rows", promise: check.Linearizable,
		mistake: "A gap does not end at a live row.",
		edits: []edit{{"store/barrier/gap.go",
			`in = Gap{Top: row.revision - 1}`,
			``}},
		test: test{"node", "TestDeadRunIsCrossedOnce"},
	},
	{
		name: "gap-covers-the-future", promise: check.Linearizable,
		mistake: "A gap reaches above the owner's latest revision, and hides later writes.",
		edits: []edit{{"store/barrier/gap.go",
			`in := Gap{Top: min(from, c.owner.state.Revision)}`,
			`in := Gap{Top: from}`}},
		test: test{"store/shard", "TestARememberedRunOfDeadRowsHidesNoLiveOne"},
	},
	{
		name: "search-pages-leave-a-gap", promise: check.Linearizable,
		mistake: "A search of many pages skips as many memories as have gone from the earlier ones.",
		edits:   []edit{{"edge/gateway/ranking.go", `if slices.Equal(ranking, before) {`, `if len(ranking) >= len(before) || slices.Equal(ranking, before) {`}},
		test:    test{"edge/gateway", "TestARankingMissesNothingWhenOthersGoBetweenItsPages"},
	},
	{
		name: "search-pages-are-only-counted", promise: check.Linearizable,
		mistake: "Two readings of a search of many pages pass for the same if they are as long.",
		edits:   []edit{{"edge/gateway/ranking.go", `place{r.memories[j].Revision, r.memories[j].Score}`, `place{}`}},
		test:    test{"edge/gateway", "TestARankingMissesNothingThatChangesPlaces"},
	},
	{
		name: "index-misses-new-rows", promise: check.Linearizable,
		mistake: "A search that has an index does not look for newer records.",
		edits:   []edit{{"store/index/catalog.go", `now.Revision > u.stamp.Revision &&`, `u.stamp.Revision == 0 &&`}},
		test:    test{"node", "TestIndexesChangeNoSearch"},
	},
	{
		name: "index-misses-an-erase", promise: check.Gone,
		mistake: "An erased record stays in an index, and sways the scores.",
		edits:   []edit{{"store/index/catalog.go", `now.Epoch != was.Epoch || now.Shortened`, `now.Shortened`}},
		test:    test{"store/shard", "TestIndexesMatchScansThroughWrites"},
	},
	{
		name: "index-misses-new-rules", promise: check.Gone,
		mistake: "An index keeps the records that a policy has hidden, or a re-key has taken away.",
		edits:   []edit{{"store/index/catalog.go", `(now.Rules != was.Rules || `, `(`}},
		test:    test{"store/shard", "TestIndexesMatchScansThroughReleases"},
	},
	{
		name: "index-misses-a-deadline", promise: check.Gone,
		mistake: "An expired record stays in an index.",
		edits:   []edit{{"store/index/catalog.go", `u.due <= horizon {`, `u.due <= horizon && false {`}},
		test:    test{"store/shard", "TestIndexesMatchScansThroughWrites"},
	},
	{
		name: "index-misses-a-shortened-life", promise: check.Gone,
		mistake: "An index keeps a record that was replaced by one which has since expired.",
		edits:   []edit{{"store/barrier/write.go", `o.moveDeadline(o.deadline(replaced), expiresAt)`, ``}},
		test:    test{"store/shard", "TestIndexesMatchScansThroughWrites"},
	},
	{
		name: "index-misses-a-shortened-thread", promise: check.Gone,
		mistake: "An index keeps the records whose shared lifetime was cut short.",
		edits:   []edit{{"store/barrier/shared.go", `o.moveDeadline(s.deadline, deadline)`, ``}},
		test:    test{"store/shard", "TestIndexesMatchScansThroughWrites"},
	},
	{
		name: "index-misses-an-ended-copy", promise: check.Gone,
		mistake: "An index keeps the copy that an import's expired line has ended.",
		edits:   []edit{{"store/barrier/shortened.go", `o.state.Shortened = o.takeRevision()`, `o.state.Shortened = o.state.Revision`}},
		test:    test{"store/shard", "TestAnIndexLosesTheCopyThatAnExpiredLineEnds"},
	},
	{
		name: "index-misses-a-second-rewrite", promise: check.Linearizable,
		mistake: "An index keeps a record that was replaced twice between two searches.",
		edits:   []edit{{"store/index/catalog.go", `rewritten[row.First] = true`, ``}},
		test:    test{"store/shard", "TestIndexesMatchScansThroughWrites"},
	},
	{
		name: "index-keeps-half-a-scan", promise: check.Linearizable,
		mistake: "An index takes a scan that was cut short for a whole one.",
		edits:   []edit{{"store/index/catalog.go", ` || !u.source.Allows(0)`, ``}},
		test:    test{"store/shard", "TestIndexesMatchScansThroughWrites"},
	},
	{
		name: "index-ahead-of-its-reader", promise: check.Linearizable,
		mistake: "A search on an older snapshot uses the latest state of its index.",
		edits:   []edit{{"store/index/index.go", `known > 0 && !x`, `false && !x`}},
		test:    test{"store/shard", "TestIndexesMatchScansThroughWrites"},
	},
	{
		name: "search-trusts-a-read-that-missed", promise: check.Linearizable,
		mistake: "A search goes by what a read of memory alone has found, though that lacked a value.",
		edits:   []edit{{"node/read/indexes.go", `indexed && !rows.Missed() &&`, `indexed &&`}},
		test:    test{"node", "TestIndexesChangeNoSearch"},
	},
	{
		name: "index-is-never-built", promise: check.Available,
		mistake: "A search in a batch that writes starts no builder, so each one scans.",
		edits:   []edit{{"node/write/batch.go", `s.rows.BuildIndex(w.Request, resp)`, ``}},
		test:    test{"node", "TestALargeIndexIsMadeAfterTheFirstSearchAndBesideLaterOnes"},
	},
	{
		name: "index-outlasts-a-purge", promise: check.Gone,
		mistake: "A purge leaves the indexes alone.",
		edits:   []edit{{"node/keeper.go", `k.n.reads.Purge()`, ``}},
		test:    test{"node", "TestOnlyASecondSearchMakesAnIndexAndAPurgeDropsIt"},
	},
	{
		name: "codes-taken-for-exact", promise: check.Linearizable,
		mistake: "A search goes by rounded embeddings, without allowing for their rounding.",
		edits:   []edit{{"store/index/embeddings.go", `doubt := float64(p.slack) + `, `doubt := `}},
		test:    test{"store/index", "TestRoundedEmbeddingsChangeNoResult"},
	},
}

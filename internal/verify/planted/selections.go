package main

import (
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/sim"
)

var selectionBugs = []bug{
	{
		name: "foreign-filter-is-literal", promise: check.Linearizable,
		mistake: "A filter in another store's language is taken for a literal, and matches nothing.",
		edits:   []edit{{"store/search/filter.go", `checkLiteral(path, wanted); err != nil`, `checkLiteral(path, wanted); false`}},
		test:    test{"store/search", "TestFilterErrorsNameTheCause"},
	},
	{
		name: "or-takes-its-first", promise: check.Linearizable,
		mistake: "A filter's $or takes only its first alternative.",
		edits:   []edit{{"store/search/filter.go", `slices.ContainsFunc(c.alternatives,`, `slices.ContainsFunc(c.alternatives[:1],`}},
		test:    test{"store/search", "TestFilter"},
	},
	{
		name: "updated-is-created", promise: check.Linearizable,
		mistake: "A filter on $updated_at goes by a record's first put.",
		edits:   []edit{{"store/shard/query/scan.go", `Updated: h.UpdatedAt()`, `Updated: h.CreatedAt()`}},
	},
	{
		name: "created-is-updated", promise: check.Linearizable, seeds: sim.FirstDatedSeed,
		mistake: "A filter on $created_at goes by a record's last put or touch.",
		edits:   []edit{{"store/shard/query/scan.go", `Created: h.CreatedAt()`, `Created: h.UpdatedAt()`}},
	},
	{
		name: "date-loses-its-zone", promise: check.Linearizable, seeds: sim.FirstDatedSeed,
		mistake: "A bound with $date takes every time for one in UTC.",
		edits:   []edit{{"store/search/times.go", `return memory.ParseInstant(text)`, `return memory.ParseInstant(text[:len(time.DateTime)] + "Z")`}},
	},
	{
		name: "fields-in-stored-layout", promise: check.Linearizable,
		mistake: "During a re-key, a search looks for its fields by the names that a value is stored with.",
		edits:   []edit{{"store/shard/query/search.go", `s.owner.ValueIn(&s.mapped, h.Live, h.name)`, `h.Value()`}},
	},
	{
		name: "index-of-fields-outlives-a-rekey", promise: check.Linearizable,
		mistake: "The index of some fields keeps their words after a re-key has renamed them.",
		edits:   []edit{{"store/shard/query/indexed.go", `s.fields), s.naming()`, `s.fields), naming{}`}},
		test:    test{"store/shard", "TestAnIndexOfFieldsFollowsTheirRenaming"},
	},
	{
		name: "old-scores-round-to-zero", promise: check.Linearizable,
		mistake: "Scores halve without end, so those of old records are all equal.",
		edits:   []edit{{"store/search/decay.go", `weighed >= faint {`, `weighed >= 0 {`}},
		test:    test{"store/shard", "TestScoresKeepTheirOrderAfterThousandsOfHalfLives"},
	},
	{
		name: "index-ignores-age", promise: check.Linearizable,
		mistake: "A search that goes by an index gives no weight to age.",
		edits:   []edit{{"store/index/index.go", `if halfLife != 0 {`, `if halfLife < 0 {`}},
	},
	{
		name: "index-ignores-times", promise: check.Linearizable,
		mistake: "A search that goes by an index ranks the records outside its filter's times, and so comes back short.",
		edits:   []edit{{"store/index/index.go", `u.bury(outside)`, `u.bury(outside[:0])`}},
		test:    test{"store/shard", "TestIndexesMatchScansThroughWrites"},
	},
	{
		name: "ranking-before-its-floor", promise: check.Fenced,
		mistake: "A batch with a search by age is logged while a replica of the version before may have to read it.",
		edits:   []edit{{"wire/request.go", `case op.Ranking != nil:`, `case op.Ranking != nil && i == 0:`}},
		test:    test{"node", "TestARankingNeedsItsFloor"},
	},
	{
		name: "times-compare-as-bytes", promise: check.Linearizable,
		mistake: "A filter orders times in different zones by their text.",
		edits:   []edit{{"store/search/compare.go", `if isTime {`, `if isTime && false {`}},
		test:    test{"store/search", "TestFilter"},
	},
	{
		name: "other-dimension-is-empty", promise: check.Linearizable,
		mistake: "A search with another model's embedding finds nothing, and does not say why.",
		edits:   []edit{{"store/shard/query/search.go", `return s.errMisfit()`, `return nil`}},
		test:    test{"store/shard", "TestSearchAmongEmbeddingsOfAnotherSizeIsRefused"},
	},
	{
		name: "index-hides-another-dimension", promise: check.Linearizable,
		mistake: "A search that goes by an index leaves out the memories of another model, and does not say so.",
		edits:   []edit{{"store/index/embeddings.go", `r.Misfit = search.Misfit{Dimensions: len(b.axis)}`, ``}},
		test:    test{"node", "TestIndexesHideNoEmbeddingOfAnotherSize"},
	},
}

package main

import "github.com/lanternway/lethe/internal/verify/check"

// Tails, heads, pages and their cache.
var packedBugs = append([]bug{
	{
		name: "cache-keeps-old-erase-state", promise: check.Gone,
		mistake: "An owner's rows are judged by the erase state that was first cached.",
		edits:   []edit{{"store/packed/batch.go", `s.states.set(w.place, w.value)`, `_ = w`}},
		test:    test{"store/shard", "TestShardMatchesModel"},
	},
	{
		name: "delete-hides-no-older-tier", promise: check.Gone,
		mistake: "A query takes a row from an older tier though a newer one has deleted it.",
		edits:   []edit{{"store/packed/query.go", `!hides(cursors[:min(newest, below.above)], revision) && `, ``}},
		test:    packedModel,
	},
	{
		name: "miss-passes-for-absence", promise: check.Linearizable,
		mistake: "What the cache lacks is taken not to exist.",
		edits:   []edit{{"store/packed/reader.go", "if s.keys == nil {\n\t\ts.missed = true", "if s.keys == nil {"}},
	},
	{
		name: "fresh-covers-later-puts", promise: check.Linearizable,
		mistake: "A replica takes a name for new though it was put after the leader looked.",
		edits:   []edit{{"store/shard/look.go", `name, fresh.Revision)`, `name, w.owner.LastRevision())`}},
		test:    test{"store/shard", "TestANameTakenAfterTheLookIsStillReplaced"},
	},
	{
		name: "fresh-outlives-names", promise: check.Linearizable,
		mistake: "A replica takes a name for new though a migration has given it to a row since the leader looked.",
		edits:   []edit{{"store/shard/look.go", `fresh.Renames != names.Renames || `, ``}},
		test:    test{"store/shard", "TestALookIsVoidOnceTheNamesHaveChanged"},
	},
	{
		name: "row-sends-own-deadline", promise: check.Gone,
		mistake: "A row is copied as it is stored, with its own deadline, where a policy has set an earlier one.",
		edits:   []edit{{"store/barrier/row.go", ` || l.expiresAt != l.row.deadline {`, ` {`}},
		test:    test{"store/shard", "TestWalksAndRenewalsMatchModel"},
	},
}, append(tierBugs, segmentBugs...)...)

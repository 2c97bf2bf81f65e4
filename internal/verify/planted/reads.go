package main

import "github.com/lanternway/lethe/internal/verify/check"

// What reads remember to be quick: gaps and sketches.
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
		name: "sketches-miss-new-rows", promise: check.Linearizable,
		mistake: "A search that has sketches does not look for newer records.",
		edits: []edit{{"store/barrier/nearest.go",
			`if live.Revision() <= s.Through {`,
			`if s.Through != 0 {`}},
		test: test{"node", "TestSketchesChangeNoSearch"},
	},
	{
		name: "sketch-skips-barrier", promise: check.Gone,
		mistake: "A dead record's sketch gives it a place in the ranking.",
		edits: []edit{{"store/barrier/nearest.go",
			`if falseLeads++; falseLeads > maxFalseLeads {`,
			`if stored := o.reader.Get(o.key(layout.EmbeddingPart, revision)); stored != nil { return stored }; if falseLeads++; falseLeads > maxFalseLeads {`},
			{"store/barrier/nearest.go",
				`import (`,
				`import ("github.com/lanternway/lethe/internal/base/kv/layout"`}},
		test: test{"node", "TestSketchesChangeNoSearch"},
	},
	{
		name: "sketch-taken-for-exact", promise: check.Linearizable,
		mistake: "A search stops at sketches' estimates, without allowing for their rounding.",
		edits: []edit{{"store/search/sketch.go",
			`estimate+lost+slack*(1+lost)+rounding`,
			`estimate + 0*(lost+slack+rounding)`}},
		test: test{"store/search", "TestASieveChangesNoResult"},
	},
}

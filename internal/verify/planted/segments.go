package main

import "github.com/lanternway/lethe/internal/verify/check"

var (
	newFormsModel  = test{"store/packed", "TestTheFormsOfVersion7MatchTheModel"}
	realStoreModel = test{"store/shard", "TestTheRealStoreKeepsWhatLivesAndPurgesTheRest"}
	bodyConversion = test{"store/shard", "TestAConversionMovesEveryBodyBesideWrites"}
)

// What store version 7 keeps in segments, and how it frees that.
var segmentBugs = []bug{
	{
		name: "annex-below-the-floor", promise: check.Fenced,
		mistake: "A body goes into an annex while the binary may yet be rolled back.",
		edits:   []edit{{"store/shard/rules/rules.go", `>= memory.AnnexedBodies`, `>= memory.AnnexedBodies-1`}},
		test:    test{"store/shard", "TestBodiesKeepTheirKeysBelowFloor7"},
	},
	{
		name: "annexed-body-outlives-its-row", promise: check.Gone,
		mistake: "An erase leaves a large value or an embedding in its annex.",
		edits:   []edit{{"store/barrier/bodies.go", `kind.annex.Delete(o.batch, o.place, revision)`, ``}},
		test:    realStoreModel,
	},
	{
		name: "snapshot-leaves-annexes", promise: check.Saved,
		mistake: "A snapshot carries the rows without their large values and embeddings.",
		edits:   []edit{{"store/packed/departure.go", `d.now, true, func`, `d.now, false, func`}},
		test:    newFormsModel,
	},
	{
		name: "conversion-skips-embeddings", promise: check.Saved,
		mistake: "A conversion goes on among the embeddings from where it had last paused among the values.",
		edits:   []edit{{"store/barrier/bodies.go", `from = Newest`, `from &^= amongValues`}},
		test:    bodyConversion,
	},
	{
		name: "erase-misses-loose-body", promise: check.Gone,
		mistake: "During the conversion, an erase leaves a body that still has its key.",
		edits:   []edit{{"store/barrier/bodies.go", "}\n\tif o.mayHaveLooseBodies() {", "}\n\tif !o.Annexed {"}},
		test:    bodyConversion,
	},
}

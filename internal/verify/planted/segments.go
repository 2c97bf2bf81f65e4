package main

import "github.com/lanternway/lethe/internal/verify/check"

var (
	newFormsModel  = test{"store/packed", "TestTheFormsOfVersion7MatchTheModel"}
	realStoreModel = test{"store/shard", "TestTheRealStoreKeepsWhatLivesAndPurgesTheRest"}
	wrongNotes     = test{"store/packed", "TestAWrongNoteDestroysNoLiveValue"}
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
		edits:   []edit{{"store/barrier/legacy_bodies.go", `from = Newest`, `from &^= amongValues`}},
		test:    bodyConversion,
	},
	{
		name: "erase-misses-loose-body", promise: check.Gone,
		mistake: "During the conversion, an erase leaves a body that still has its key.",
		edits:   []edit{{"store/barrier/bodies.go", "}\n\tif o.mayHaveLooseBodies() {", "}\n\tif !o.Annexed {"}},
		test:    bodyConversion,
	},
	{
		name: "link-of-old-rows", promise: check.Gone,
		mistake: "A renewal or a delete is stored as a link, where it hides nothing.",
		edits:   []edit{{"store/packed/relink.go", `upTo(changes, max(r.last, r.top))`, `upTo(changes, r.top)`}},
		test:    newFormsModel,
	},
	{
		name: "scrub-leaves-links", promise: check.Gone,
		mistake: "A Scrub spares a link that also has rows which lapse later.",
		edits:   []edit{{"store/packed/relink.go", `l.lapsing.due(f.now, f.thorough) ||`, ``}},
		test:    test{"store/packed", "TestAScrubTakesALapsedRowOutOfALinkThatLives"},
	},
	{
		name: "link-stays-in-victim", promise: check.Saved,
		mistake: "A link is not moved out of a segment that is then removed.",
		edits:   []edit{{"store/packed/relink.go", ` || f.mustMove(l.at)`, ``}},
		test:    newFormsModel,
	},
	{
		name: "links-below-the-floor", promise: check.Fenced,
		mistake: "A root gets links while the binary may yet be rolled back.",
		edits:   []edit{{"store/packed/relink.go", `!f.newForms ||`, ``}},
		test:    test{"store/packed", "TestRootsKeepTheirFormUntilTheStoreIsTold"},
	},
	{
		name: "link-keeps-a-deleted-row", promise: check.Gone,
		mistake: "A delete of a linked row goes to the recent value, which drops it since it seems to hide nothing.",
		edits:   []edit{{"store/packed/relink.go", ` || len(l.spanned(p.others)) > 0`, ``}},
	},
	{
		name: "shelf-keeps-a-moved-row", promise: check.Gone,
		mistake: "A page is not found for a row that ends a stretch in its list, so that row stays when it is moved or deleted.",
		edits:   []edit{{"store/packed/shelves.go", `low = high - length; low <= bound`, `low = high - length; low < bound`}},
	},
	{
		name: "query-skips-a-wider-shelf", promise: check.Saved,
		mistake: "A query looks only on the shelves within its namespaces, though some of their rows lie on a wider one.",
		edits:   []edit{{"store/packed/descent.go", `some || s.under.Covers(ns)`, `some || s.number == mixed`}},
		test:    newFormsModel,
	},
	{
		name: "foreign-lead-ends-a-page", promise: check.Saved,
		mistake: "A query passes over a page for which the index has first led it to another shelf.",
		edits:   []edit{{"store/packed/descent.go", `min(d.bound, lead-1), lead-1`, `below, 0`}},
		test:    newFormsModel,
	},
	{
		name: "shelves-below-the-floor", promise: check.Fenced,
		mistake: "A head gets shelves while the binary may yet be rolled back.",
		edits:   []edit{{"store/packed/shelving.go", ` || !f.newForms && len(f.shelves) == 1`, ``}},
		test:    test{"store/packed", "TestHeadsKeepTheirFormUntilTheStoreIsTold"},
	},
	{
		name: "tally-counts-hidden-rows", promise: check.Saved,
		mistake: "A digest counts the replaced rows that a replica's pages still have, so a sound node stops as diverged.",
		edits:   []edit{{"store/packed/tally.go", `t.addRun(its, &rows, its.hidden)`, `t.addRun(its, &rows, nil)`}},
		test:    packedModel,
	},
	{
		name: "digests-ignore-their-rate", promise: check.Available,
		mistake: "A large store is hashed as often as a small one.",
		edits:   []edit{{"node/upkeep/digest.go", `max(float64(storeBytes)/DigestBytes, 1)`, `min(float64(storeBytes)/DigestBytes+1, 1)`}},
		test:    test{"node/upkeep", "TestDigestsKeepToTheirRateInBytes"},
	},
	{
		name: "wipe-overshoots", promise: check.Saved,
		mistake: "A wipe takes one byte of the live value after a dead one.",
		edits:   []edit{{"store/packed/dead.go", `Size: at.size}`, `Size: at.size + 1}`}},
		test:    realStoreModel,
	},
	{
		name: "wipe-trusts-its-notes", promise: check.Saved,
		mistake: "A segment is wiped though its live and dead bytes do not add up.",
		edits:   []edit{{"store/packed/dead.go", ` || live+w.total != size`, ``}},
		test:    wrongNotes,
	},
	{
		name: "wipe-skips-checksums", promise: check.Saved,
		mistake: "A noted extent is wiped without a look at whether it is one value.",
		edits:   []edit{{"store/packed/dead.go", ` || !at.isWhole(stored)`, ``}},
		test:    wrongNotes,
	},
	{
		name: "wipe-ignores-snapshots", promise: check.Available,
		mistake: "A value is wiped while a snapshot may still read it.",
		edits:   []edit{{"store/packed/retired.go", `p.number <= w.pins && p.holds(w.segment)`, `p == nil`}},
		test:    test{"store/packed", "TestAWipeWaitsForTheSnapshotsThatCanReadItsValues"},
	},
	{
		name: "scrub-ends-before-wipe", promise: check.Gone,
		mistake: "A Scrub ends while dead values still wait for their wipe.",
		edits:   []edit{{"store/packed/passes.go", `ended.more || job.census != nil && len(job.census.wipes) > 0`, `ended.more`}},
		test:    newFormsModel,
	},
	{
		name: "wipe-unsynced", promise: check.Gone,
		mistake: "A power loss can bring back what a purge has wiped.",
		edits:   []edit{{"io/disk/wipe.go", `file.Sync(), `, ``}},
		test:    test{"io/disk", "TestAWipeOutlivesAPowerLoss"},
	},
}

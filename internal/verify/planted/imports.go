package main

import "github.com/lanternway/lethe/internal/verify/check"

var importBugs = []bug{
	{
		name: "import-ignores-erases", promise: check.Gone,
		mistake: "A line is held against no evidence, so the rest of a file comes in after its owner's erase.",
		edits:   []edit{{"store/shard/import.go", `case im.isErased(c):`, `case false:`}},
	},
	{
		name: "import-trusts-the-files-epoch", promise: check.Saved,
		mistake: "A line is skipped because its owner has had more erases here than where it was exported.",
		edits:   []edit{{"store/shard/import.go", `case !c.Line.Copies() && c.IfEpoch != nil`, `case c.IfEpoch != nil`}},
	},
	{
		name: "import-saves-a-line-twice", promise: check.Gone,
		mistake: "A line is saved again after its record has expired, which leaves no evidence.",
		edits:   []edit{{"store/shard/import.go", `c.wasSaved(), `, ``}},
	},
	{
		name: "import-forgets-other-names", promise: check.Gone,
		mistake: "A line is held only against the erases of the name that it has.",
		edits:   []edit{{"store/shard/erase_times.go", `names := past.Names(name)`, `names := []memory.Name{name}`}},
		test:    test{"store/shard", "TestALineMeetsTheErasesOfEveryNameOfItsRecord"},
	},
	{
		name: "import-forgets-former-owners", promise: check.Gone,
		mistake: "A line goes to the owner who now has its name, although the one who had it was erased.",
		edits:   []edit{{"store/shard/import_evidence.go", `result.Report = codec.Append(nil, &traces)`, "traces = wire.Traces{}\nresult.Report = codec.Append(nil, &traces)"}},
		test:    test{"store/shard", "TestAFormerHoldersEraseKeepsItsLinesOut"},
	},
	{
		name: "restore-forgets-an-ended-policy", promise: check.Gone,
		mistake: "After a restore, a line comes in again that a policy had hidden before it was deleted.",
		edits:   []edit{{"store/shard/import.go", ` || im.mayHaveBeenHidden(c)`, ``}},
		test:    test{"store/shard", "TestALineStaysHiddenThoughARestoreLostItsImportAndThePolicy"},
	},
	{
		name: "import-misses-its-own-record", promise: check.Gone,
		mistake: "A record that has expired here is saved again from the export of a cluster that it was copied to.",
		edits:   []edit{{"store/shard/import.go", `c.returned, c.wasSaved()`, `c.wasSaved()`}},
		test:    test{"cli/transfer", "TestWhatComesBackThroughOtherClustersRevivesNothing"},
	},
	{
		name: "import-misses-its-own-owner", promise: check.Gone,
		mistake: "An erase here does not cover what another cluster has made of this one's records.",
		edits:   []edit{{"store/shard/import_evidence.go", `, im.hasBeenHere(line):`, `:`}},
		test:    test{"cli/transfer", "TestWhatComesBackThroughOtherClustersRevivesNothing"},
	},
	{
		name: "export-keeps-a-policys-deadline", promise: check.Saved,
		mistake: "A line has the deadline that a policy gave its record, and keeps it when the policy has gone.",
		edits:   []edit{{"store/barrier/import.go", `OwnDeadline: l.OwnDeadline()`, `OwnDeadline: l.expiresAt`}},
		test:    test{"store/shard", "TestAPolicyNeitherSticksToALineNorCountsAnew"},
	},
}

package main

import "github.com/lanternway/lethe/internal/verify/check"

var importBugs = []bug{
	{
		name: "import-ignores-erases", promise: check.Gone,
		mistake: "A line is held against no evidence, so the rest of a file comes in after its owner's erase.",
		edits:   []edit{{"store/shard/import_evidence.go", `return im.epoch > 0 && (`, `return false && (`}},
	},
	{
		name: "import-trusts-the-files-epoch", promise: check.Saved,
		mistake: "A line is skipped because its owner has had more erases here than where it was exported.",
		edits:   []edit{{"store/shard/import.go", `case !op.Line.Copies():`, `case !op.Line.Copies(), im.judgeNewWrite(c) == wire.LineErased:`}},
	},
	{
		name: "import-saves-a-line-twice", promise: check.Gone,
		mistake: "A line is saved again after its record has expired, which leaves no evidence.",
		edits: []edit{
			{"store/shard/import.go", `c.imported = im.lastImport(c.names)`, "if _, alive := im.live(c.names[0]); alive {\nc.imported = im.lastImport(c.names)\n}"},
			{"store/shard/import_rekeyed.go", `if im.imports.First == 0 {`, `if im.imports.First == 0 || erasedAt < im.imports.First {`}, // or the search of all copies finds it
		},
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
		edits: []edit{
			{"store/shard/import.go", `c.returned || id == c.Line.First`, `false`},
			{"store/shard/import_rule.go", `p.Record == im.pedigreeRecord(im.owner, c.names[0]) || `, ``},
			{"store/shard/import_rule.go", `case beenHere, `, `case beenHere && false, `},
		},
		test: test{"cli/transfer", "TestWhatComesBackThroughOtherClustersRevivesNothing"},
	},
	{
		name: "import-misses-its-own-owner", promise: check.Gone,
		mistake: "An erase here does not cover what another cluster has made of this one's records.",
		edits:   []edit{{"store/shard/import_evidence.go", `, im.hasBeenHere(line):`, `:`}},
		test:    test{"cli/transfer", "TestWhatComesBackThroughOtherClustersRevivesNothing"},
	},
	{
		name: "touch-makes-new-content", promise: check.Gone,
		mistake: "A touch gives a record a new pedigree, so its line passes for a put that followed the erase.",
		edits:   []edit{{"store/shard/pedigree.go", `op.Kind == wire.Touch {`, `op.Kind == wire.Touch && false {`}},
		test:    test{"store/shard", "TestClustersThatExchangeFilesReviveNothingAndLoseNothing"},
	},
	{
		name: "expired-line-ends-nothing", promise: check.Gone,
		mistake: "A line that has expired is skipped, and the value that it replaced stays for ever.",
		edits:   []edit{{"store/shard/import.go", `case c.latest:`, `case c.latest && !c.alive:`}},
		test:    test{"store/shard", "TestClustersThatExchangeFilesReviveNothingAndLoseNothing"},
	},
	{
		name: "import-skips-everything", promise: check.Saved,
		mistake: "No copy from elsewhere is ever saved, which revives nothing.",
		edits:   []edit{{"store/shard/import_rule.go", `	case c.wasSeen():`, "\tcase true:\nreturn wire.LineChanged, nil\ncase c.wasSeen():"}},
		test:    test{"store/shard", "TestClustersThatExchangeFilesReviveNothingAndLoseNothing"},
	},
	{
		name: "export-keeps-a-policys-deadline", promise: check.Saved,
		mistake: "A line has the deadline that a policy gave its record, and keeps it when the policy has gone.",
		edits:   []edit{{"store/barrier/import.go", `OwnDeadline: l.OwnDeadline()`, `OwnDeadline: l.expiresAt`}},
		test:    test{"store/shard", "TestAPolicyNeitherSticksToALineNorCountsAnew"},
	},
}

package main

import "github.com/lanternway/lethe/internal/verify/check"

var importBugs = []bug{
	{
		name: "import-ignores-erases", promise: check.Gone,
		mistake: "A line is held against no evidence, so the rest of a file comes in after its owner's erase.",
		edits:   []edit{{"store/shard/imports/erased.go", `return im.epoch > 0 && (`, `return false && (`}},
	},
	{
		name: "import-trusts-the-files-epoch", promise: check.Saved,
		mistake: "A line is skipped because its owner has had more erases here than where it was exported.",
		edits:   []edit{{"store/shard/imports/imports.go", `if !c.Line.Copies() {`, `if !c.Line.Copies() || im.judgeNewWrite(c) == wire.LineErased {`}},
	},
	{
		name: "import-saves-a-line-twice", promise: check.Gone,
		mistake: "A line is saved again after its record has expired, which leaves no evidence.",
		edits:   []edit{{"store/shard/imports/name.go", `i < len(names) && im.imports.First != 0`, `i < len(names) && im.owner.Find(names[0]) != nil`}},
	},
	{
		name: "import-forgets-other-names", promise: check.Gone,
		mistake: "A line is held only against the erases of the name that it has.",
		edits:   []edit{{"store/erase/times.go", `names := past.Names(name)`, `names := []memory.Name{name}`}},
		test:    test{"store/shard", "TestALineMeetsTheErasesOfEveryNameOfItsRecord"},
	},
	{
		name: "import-forgets-former-owners", promise: check.Gone,
		mistake: "A line goes to the owner who now has its name, although the one who had it was erased.",
		edits:   []edit{{"store/shard/imports/evidence.go", `return &wire.Traces{Erased:`, "return new(wire.Traces)\nreturn &wire.Traces{Erased:"}},
		test:    test{"store/shard", "TestAFormerHoldersEraseKeepsItsLinesOut"},
	},
	{
		name: "restore-forgets-an-ended-policy", promise: check.Gone,
		mistake: "After a restore, a line comes in again that a policy had hidden before it was deleted.",
		edits: []edit{
			{"store/shard/imports/imports.go", ` || im.mayHaveBeenHidden(c, refreshedAt(c.Line))`, ``},
			{"store/shard/imports/name.go", `if im.mayHaveBeenHidden(`, `if false && im.mayHaveBeenHidden(`},
		},
		test: test{"store/shard", "TestALineStaysHiddenThoughARestoreLostItsImportAndThePolicy"},
	},
	{
		name: "import-misses-its-own-record", promise: check.Gone,
		mistake: "A record that has expired here is saved again from the export of a cluster that it was copied to.",
		edits: []edit{
			{"store/shard/imports/name.go", `case taken, im.isOurContent(c), `, `case taken, `},
		},
		test: test{"cli/transfer", "TestWhatComesBackThroughOtherClustersRevivesNothing"},
	},
	{
		name: "import-misses-its-own-owner", promise: check.Gone,
		mistake: "An erase here does not cover what another cluster has made of this one's records.",
		edits:   []edit{{"store/shard/imports/erased.go", `, im.hasBeenHere(line):`, `:`}, {"store/shard/imports/erased.go", `case !im.whole:`, `case true:`}},
		test:    test{"cli/transfer", "TestWhatComesBackThroughOtherClustersRevivesNothing"},
	},
	{
		name: "touch-makes-new-content", promise: check.Gone,
		mistake: "A touch gives a record a new pedigree, so its line passes for a put that followed the erase.",
		edits:   []edit{{"store/shard/imports/pedigree.go", `op.Kind == wire.Touch {`, `op.Kind == wire.Touch && false {`}},
		test:    test{"store/shard", "TestClustersThatExchangeFilesReviveNothingAndLoseNothing"},
	},
	{
		name: "expired-line-ends-nothing", promise: check.Gone,
		mistake: "A line that has expired is skipped, and the value that it replaced stays for ever.",
		edits:   []edit{{"store/shard/imports/imports.go", `verdict != wire.LineSaved && !c.latest:`, `verdict != wire.LineSaved && (!c.latest || c.alive):`}},
		test:    test{"store/shard", "TestClustersThatExchangeFilesReviveNothingAndLoseNothing"},
	},
	{
		name: "import-skips-everything", promise: check.Saved,
		mistake: "No copy from elsewhere is ever saved, which revives nothing.",
		edits:   []edit{{"store/shard/imports/name.go", `case taken, im.isOurContent(c), `, `case taken, c.mirrored, `}},
		test:    test{"store/shard", "TestClustersThatExchangeFilesReviveNothingAndLoseNothing"},
	},
	{
		name: "import-heeds-no-mark", promise: check.Gone,
		mistake: "A line is judged by its name alone, so an erased copy comes back once its source has re-keyed it.",
		edits:   []edit{{"store/shard/imports/mirror.go", `if !namesAgree && born`, `if false && !namesAgree && born`}},
		test:    test{"store/shard", "TestTheMirrorRuleRevivesNothingAndDropsNothing"},
	},
	{
		name: "import-marks-only-the-exporter", promise: check.Gone,
		mistake: "A relayed line leaves no mark on the cluster where it was put, whose own file then brings it back.",
		edits:   []edit{{"store/shard/imports/mirror.go", `range line.Path(c.Derives()) {`, `range line.Path(c.Derives())[:1] {`}},
		test:    test{"store/shard", "TestAnErasedCopyStaysOutOfItsSourcesFileThoughAThirdClusterBroughtItReKeyed"},
	},
	{
		name: "derived-line-counts-from-its-put", promise: check.Gone,
		mistake: "A line that was made of an erased copy passes the marks, since it was put after them.",
		edits:   []edit{{"store/shard/imports/mirror.go", `born = min(born, line.UpdatedAt); derived {`, `born = min(born, line.UpdatedAt); false {`}},
		test:    test{"store/shard", "TestWhatASourceMadeOfAnErasedCopyStaysOutThoughItsAncestorIsReKeyed"},
	},
	{
		name: "restore-loses-marks", promise: check.Gone,
		mistake: "A restore takes only the marks of its backup, and not those that the target got since.",
		edits:   []edit{{"backup/plan.go", `plan.Marks.With(note.Marks...)`, `plan.Marks.With()`}},
		test:    test{"store/shard", "TestTheMirrorRuleRevivesNothingAndDropsNothing"},
	},
	{
		name: "upgrade-sets-no-marks", promise: check.Gone,
		mistake: "The raise to store floor 5 overlooks the imports from before it.",
		edits:   []edit{{"store/shard/legacy_survey.go", `return st.wantMarks(found...)`, `return st.wantMarks(found[:0]...)`}},
		test:    test{"store/shard", "TestTheRaiseToFloor5MarksEveryOwnersSources"},
	},
	{
		name: "upgrade-overlooks-floor-2", promise: check.Gone,
		mistake: "The raise to store floor 5 goes by evidence alone, of which an import below floor 3 left none.",
		edits:   []edit{{"store/shard/legacy_survey.go", `since := st.rules.StrictSince; since != 0`, `since := st.rules.StrictSince; false`}},
		test:    test{"store/shard", "TestACopyThatCameBelowFloor3StaysOut"},
	},
	{
		name: "relay-forgets-a-source", promise: check.Gone,
		mistake: "An owner who has had a line of version 2 notes no later source, which then takes back what was made of its erased memory.",
		edits:   []edit{{"store/shard/imports/trail.go", `hasAny && (full || !plain):`, `hasAny:`}},
		test:    test{"store/shard", "TestWhatWasMadeOfAnErasedMemoryStaysOutWhateverElseARelayHasTaken"},
	},
	{
		name: "long-path-loses-its-start", promise: check.Gone,
		mistake: "After many relays a line no longer says where its content was put, and returns there under another name.",
		edits:   []edit{{"store/shard/imports/mirror.go", `memory.AnyCluster, stored.Been[len(stored.Been)-1]}`, `memory.AnyCluster}`}},
		test:    test{"store/shard", "TestWhatWasPutHereStaysOutAfterManyRelays"},
	},
	{
		name: "mark-settles-early", promise: check.Gone,
		mistake: "A mark lets lines in before every shard, and the backup target, has it.",
		edits:   []edit{{"control/marks.go", `return s.Marks >= m.marks.Revision`, `return true`}},
		test:    test{"node", "TestNoLineIsTakenUntilTheTargetHasItsMark"},
	},
	{
		name: "import-refuses-its-own-series", promise: check.Saved,
		mistake: "A mark counts against the files of its own series, so no import is whole.",
		edits:   []edit{{"store/shard/imports/mirror.go", `mark.Series == series && series != memory.Hash{} ||`, `mark.Series == series && false ||`}},
		test:    test{"store/shard", "TestTheMirrorRuleRevivesNothingAndDropsNothing"},
	},
	{
		name: "export-keeps-a-policys-deadline", promise: check.Saved,
		mistake: "A line has the deadline that a policy gave its record, and keeps it when the policy has gone.",
		edits:   []edit{{"store/barrier/import.go", `OwnDeadline: l.OwnDeadline()`, `OwnDeadline: l.expiresAt`}},
		test:    test{"store/shard", "TestAPolicyNeitherSticksToALineNorCountsAnew"},
	},
}

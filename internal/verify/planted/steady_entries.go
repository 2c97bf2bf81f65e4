package main

import "github.com/lanternway/lethe/internal/verify/check"

var steadyEntryBugs = []bug{
	{
		name: "renamed-owner-passes-for-the-first", promise: check.Gone,
		mistake: "An erased memory comes back once its source has given its owner to another tenant.",
		edits:   []edit{{"store/shard/imports/trail.go", ` && !x.isRenamed(h.name.Owner)`, ``}},
		test:    test{"store/shard", "TestARekeyOfRowsBetweenTwoTenantsImportsRefusesOnlyTheFirsts"},
	},
	{
		name: "inquiry-overlooks-a-closed-name", promise: check.Gone,
		mistake: "A re-key of owners opens the closed names that it gives away.",
		edits:   []edit{{"session/inquiry.go", `q.past.Closed || facts.Has(wire.LeftClosed)`, `q.past.Closed && facts.Has(wire.LeftClosed)`}},
	},
	{
		name: "one-open-name-opens-the-next", promise: check.Gone,
		mistake: "An owner who has been renamed before opens the closed name that a later re-key gives them.",
		edits:   []edit{{"store/shard/closed_names.go", `slices.Contains(w.owner.OpenNames(), givenBy)`, `len(slices.Clone(w.owner.OpenNames())) > 0`}},
		test:    test{"store/shard", "TestARekeyOpensNoClosedName"},
	},
	{
		name: "restore-closes-a-reopened-name", promise: check.Saved,
		mistake: "A name that was reopened since the backup is closed again after a restore.",
		edits:   []edit{{"backup/closing.go", `append(openNames, note.OpenNames...)`, `nil`}},
		test:    test{"store/shard", "TestARestoreHasTheClosedNamesAsTheyAreNow"},
	},
	{
		name: "templates-outlive-their-owners-key", promise: check.Gone,
		mistake: "An erased user's name stays among the templates, though their key has been revoked.",
		edits:   []edit{{"control/templates.go", `list.Owner != "" && !hasKey[list.Owner]`, `false`}},
		test:    test{"control", "TestAnOwnersTemplatesGoWithTheirLastKey"},
	},
	{
		name: "found-stops-at-an-erase-of-another-meaning", promise: check.Linearizable,
		mistake: "An erase by a retired name takes live records, and says that it has found none.",
		edits:   []edit{{"store/barrier/found.go", `erasedUpTo = 0 //`, `//`}},
		test:    test{"store/shard", "TestAnEraseSaysWhatItHasFoundAfterARekey"},
	},
	{
		name: "filter-changes-before-its-fence", promise: check.Linearizable,
		mistake: "Leaders of two store versions answer one filter differently.",
		edits:   []edit{{"store/search/filter.go", `loose: fence < memory.ExactFilters`, `loose: false`}},
		test:    test{"store/shard", "TestAFilterChangesItsMeaningOnlyAtTheFence"},
	},
	{
		name: "sorted-keys-outlast-the-fence", promise: check.Linearizable,
		mistake: "After the raise, a list by key misses the records that its filter has come to match.",
		edits:   []edit{{"store/shard/query/sortedkeys.go", `s.naming(), s.view.StoreFence`, `s.naming(), 0`}},
		test:    test{"store/shard", "TestSortedKeysFollowAFilterAcrossTheFence"},
	},
	{
		name: "name-stays-open-across-another-holder", promise: check.Gone,
		mistake: "A name comes back to its owner and is open, though it was closed while another had it.",
		edits:   []edit{{"store/rekey/former.go", `root != first`, `root != first && false`}},
		test:    test{"store/rekey", "TestANameIsGivenAlikeUntilAnotherOwnerGetsIt"},
	},
	{
		name: "repeat-across-the-raise-is-another-request", promise: check.Saved,
		mistake: "A put with an embedding has applied, and its retry gets conflict since the floor has risen.",
		edits:   []edit{{"wire/fingerprint.go", `a&1 != b&1 &&`, `false &&`}},
		test:    test{"store/shard", "TestARepeatMustNameTheSameModelIfBothAttemptsSayWhich"},
	},
}

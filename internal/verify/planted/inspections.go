package main

import "github.com/lanternway/lethe/internal/verify/check"

var inspectionBugs = []bug{
	{
		name: "check-leaves-dead-rows", promise: check.Saved,
		mistake: "The leader's check passes over dead rows, so one lies under a new name when that comes into use.",
		edits:   []edit{{"store/migrate/check.go", `} else if !r.DryRun && !ahead {`, `} else if false {`}},
		test:    test{"store/shard", "TestACheckOffTheLogLeavesWhatOneInItDoes"},
	},
	{
		name: "check-takes-an-old-finding", promise: check.Saved,
		mistake: "What a leader found before the new names were closed counts for the check that follows.",
		edits:   []edit{{"store/migrate/check.go", ` && f.Step == r.Step`, ``}},
		test:    test{"store/shard", "TestADryRunsInspectionCountsForNoLaterCheck"},
	},
	{
		name: "check-misses-derived-rows", promise: check.Gone,
		mistake: "A check visits only the two layouts, and so leaves a source elsewhere without a name to erase it by.",
		edits:   []edit{{"store/migrate/reach.go", `v.Names.Origins(ns)...)`, `ns)`}},
		test:    test{"store/shard", "TestARekeyThatVisitsFewRowsEndsAsOneThatVisitsAll"},
	},
	{
		name: "check-misses-former-names", promise: check.Gone,
		mistake: "A check does not visit the records that have had the new names, so an erase by one would miss them.",
		edits:   []edit{{"store/migrate/reach.go", `v.Names.Reach(to, true)`, `[]memory.Namespace{to}`}},
		test:    test{"store/shard", "TestARekeyThatVisitsFewRowsEndsAsOneThatVisitsAll"},
	},
	{
		name: "check-misses-an-owners-former-name", promise: check.Gone,
		mistake: "A check passes over an owner whose retired name the re-key gives to another.",
		edits:   []edit{{"store/migrate/reach.go", `r.checks && r.mapping.RenamesOwners() &&`, `false &&`}},
		test:    test{"store/shard", "TestARekeyThatVisitsFewRowsEndsAsOneThatVisitsAll"},
	},
	{
		name: "rollback-passes-over-renamed-owners", promise: check.Saved,
		mistake: "A rollback visits only the owners that still have their old names.",
		edits:   []edit{{"store/rekey/concern.go", ` || m.to.owner.match(owner, new(bindings))`, ``}},
		test:    test{"store/shard", "TestARekeyThatVisitsFewRowsEndsAsOneThatVisitsAll"},
	},
}

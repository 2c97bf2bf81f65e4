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
}

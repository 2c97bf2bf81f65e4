package main

import "github.com/lanternway/lethe/internal/verify/check"

var callingBugs = []bug{
	{
		name: "suspend-not-counted", promise: check.Gone,
		mistake: "The clock of validities misses the time for which the machine was suspended.",
		edits: []edit{{"io/host/elapsed.go",
			`if ok && (wall-monotonic-time.Duration(t.lead.Load())).Abs() < tolerance/2 {`,
			`if ok && t.lead.Load() != 0 {`}},
		test: test{"io/host", "TestElapsedFollowsTheKernelThroughSuspendsAndSteps"},
	},
}

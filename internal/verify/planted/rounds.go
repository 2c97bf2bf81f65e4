package main

import "github.com/lanternway/lethe/internal/verify/check"

// These aim at rounds and gathered leaders.
var roundBugs = []bug{
	{
		name: "every-put-waits-for-a-round", promise: check.Available,
		mistake: "A write waits for a round though its caller has not allowed that.",
		edits:   []edit{{"node/gather.go", ` && w.Unhurried`, ``}},
		test:    test{"node", "TestAPutLeavesAtOnceUnlessItsCallerAllowsAWait"},
	},
	{
		name: "round-sets-no-alarm", promise: check.Available,
		mistake: "The last round waits for the next tick.",
		edits:   []edit{{"node/node.go", `, n.round.EndsAt())`, `)`}},
		test:    test{"node", "TestUnhurriedPutsShareSyncsAndWaitForOneRoundAtMost"},
	},
	{
		name: "a-busy-host-keeps-its-guests", promise: check.Available,
		mistake: "Leaders stay gathered however busy their node gets.",
		edits:   []edit{{"node/rounds/host.go", `!fit || h.cores > limit {`, `!fit {`}},
		test:    test{"node", "TestLeadersGatherOnOneNodeAndSpreadOnceItIsBusy"},
	},
}

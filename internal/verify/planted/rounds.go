package main

import "github.com/lanternway/lethe/internal/verify/check"

// These aim at rounds and gathered leaders.
var roundBugs = []bug{
	{
		name: "a-series-waits-for-rounds", promise: check.Available,
		mistake: "Each write of a loop on one owner waits for a round.",
		edits:   []edit{{"node/rounds/round.go", `now-w.lastAt >= seriesGap`, `true`}},
		test:    test{"node/rounds", "TestASeriesOfWritesDoesNotWaitBesideTurns"},
	},
	{
		name: "round-sets-no-alarm", promise: check.Available,
		mistake: "The last round waits for the next tick.",
		edits:   []edit{{"node/node.go", `, n.round.EndsAt())`, `)`}},
		test:    test{"node", "TestTurnsShareSyncsAndWaitForOneRoundAtMost"},
	},
	{
		name: "a-busy-host-keeps-its-guests", promise: check.Available,
		mistake: "Leaders stay gathered however busy their node gets.",
		edits:   []edit{{"node/rounds/host.go", `!s.Well || h.cores > limit {`, `!s.Well {`}},
		test:    test{"node", "TestLeadersGatherOnOneNodeAndSpreadOnceItIsBusy"},
	},
}

package main

import "github.com/lanternway/lethe/internal/verify/check"

// What a process assumes at its start, where it should have asked.
var startBugs = []bug{
	{
		name: "empty-node-bears-out-the-time", promise: check.Saved,
		mistake: "A node with an empty disk takes clocks that are far ahead, and its peers then take them from it.",
		edits:   []edit{{"node/beat.go", `n.tellReached(from, beat, now)`, ``}},
		test:    test{"node", "TestANodeWithAnEmptyDiskBearsOutNoTime"},
	},
	{
		name: "boot-clock-outlives-a-reboot", promise: check.Saved,
		mistake: "A node counts the stop on the elapsed clock of another boot.",
		edits:   []edit{{"base/clock/start.go", `boot == b.Boot && `, ``}},
		test:    test{"node", "TestTheBootClockBearsOutALongStop"},
	},
}

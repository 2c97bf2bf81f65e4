package main

import "github.com/lanternway/lethe/internal/verify/check"

// What a process assumes at its start, where it should have asked.
var startBugs = []bug{
	{
		name: "first-time-is-not-checked", promise: check.Saved,
		mistake: "Nodes that start with all clocks far ahead take that time.",
		edits:   []edit{{"base/clock/start.go", `borneOut || s.trusting`, `borneOut || true`}},
	},
	{
		name: "samples-outlast-an-undone-step", promise: check.Saved,
		mistake: "Once the clocks are set right, a node takes its time from samples of two that were wrong.",
		edits:   []edit{{"base/clock/step.go", `wasRefused && previous`, `wasRefused && false && previous`}},
		test:    test{"base/clock", "TestNoSampleOutlastsTheUndoingOfAStep"},
	},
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
	{
		name: "bad-manifest-record-passes", promise: check.Saved,
		mistake: "A bad record passes for the end of a manifest that no count of snapshots guards.",
		edits:   []edit{{"io/disk/manifest.go", `return sound, true, nil`, `return sound, false, nil`}},
		test:    test{"io/disk", "TestADamagedManifestDropsNoIngestOfTheReleaseUnnoticed"},
	},
	{
		name: "most-addresses-make-a-cluster", promise: check.Gone,
		mistake: "A client takes a stranger that has all of its addresses but a silent one.",
		edits:   []edit{{"../client/strangers.go", `len(v.addressesOf(c)) == len(v.Nodes)`, `len(v.addressesOf(c)) > len(v.Nodes)/2`}},
		test:    test{"../client", "TestAClientTakesNoStrangerThatHasAllButASilentAddress"},
	},
	{
		name: "unlisted-disk-is-forgotten", promise: check.Gone,
		mistake: "A founder's new disk speaks for one that last ran before disks were listed.",
		edits:   []edit{{"control/reports.go", ` || news.NewDisk`, ``}},
		test:    test{"control", "TestANewDiskInARaisedClusterFollowsAnUnlistedOne"},
	},
}

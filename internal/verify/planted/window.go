package main

import "github.com/lanternway/lethe/internal/verify/check"

var windowBugs = []bug{
	{
		name: "served-below-the-window", promise: check.Fenced,
		mistake: "A node answers by the rules of a floor that it no longer knows.",
		edits:   []edit{{"node/request.go", `case !s.fenced(n.oldestFloor()):`, `case false:`}},
		test:    test{"node", "TestBelowItsWindowAClusterWaitsForEveryMember"},
	},
	{
		name: "majority-raises-the-floor", promise: check.Fenced,
		mistake: "The floor rises by itself while a member still has the older binary.",
		edits:   []edit{{"control/window.go", `len(m.oldNodes(m.binary)) > 0 ||`, ``}},
		test:    test{"node", "TestBelowItsWindowAClusterWaitsForEveryMember"},
	},
	{
		name: "old-directory-taken-for-current", promise: check.Saved,
		mistake: "The witness vouches for a directory from before generations.",
		edits:   []edit{{"node/disk.go", `view != nil && !n.inWindow(view)`, `false`}},
		test:    test{"node", "TestDirectoryThatWasLeftBeforeGenerationsLosesNoWrite"},
	},
	{
		name: "new-verb-below-its-version", promise: check.Fenced,
		mistake: "A newer replica applies a verb that an older leader has logged, and its state then differs.",
		edits:   []edit{{"control/machine.go", ` m.checkKnown(call.Verb),`, ``}},
		test:    test{"control", "TestAVerbIsUnknownToTheLogBelowItsVersion"},
	},
	{
		name: "lease-below-the-window", promise: check.Fenced,
		mistake: "A client calls nodes that would answer it by older rules.",
		edits:   []edit{{"session/lease.go", `case l.wanted && s.belowWindow():`, `case false:`}},
		test:    test{"session", "TestASessionTakesNoLeaseBelowItsWindow"},
	},
}

package main

import "github.com/lanternway/lethe/internal/verify/check"

// What a backup target promises of erases, in a restore and before.
var restoreBugs = []bug{
	{
		name: "lost-mark-undoes-an-erase", promise: check.Gone,
		mistake: "A restore takes a final run without its mark only as far as it has the writes before it.",
		edits:   []edit{{"backup/unmarked.go", `mark = r.last`, `_ = r.last`}},
		test:    test{"node", "TestARestoreKeepsAConfirmedEraseWhoseMarkIsLost"},
	},
	{
		name: "early-run-is-final", promise: check.Saved,
		mistake: "Notes that go ahead of their owner's writes say that they are final.",
		edits:   []edit{{"backup/journal.go", `s.putRun(b, !s.Early)`, `s.putRun(b, true)`}},
		test:    test{"node", "TestARestoreHasAMovedMemoryWheneverTheClusterIsLost"},
	},
}

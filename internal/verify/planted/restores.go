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
	{
		name: "longer-retention-reaches-back", promise: check.Gone,
		mistake: "The prune goes by the present retention, whichever a backup was taken under.",
		edits:   []edit{{"control/backups.go", `b.retentionOf(kept.Time)`, `b.Target.Retention()`}},
		test:    test{"control", "TestEachBackupKeepsTheShortestRetentionSinceItWasTaken"},
	},
	{
		name: "longer-schedule-keeps-the-last-backup", promise: check.Gone,
		mistake: "No backup comes in time to replace one that has a former retention.",
		edits:   []edit{{"control/retention.go", `min(every, retention/2)`, `max(every, retention/2)`}},
		test:    test{"control", "TestEachBackupKeepsTheShortestRetentionSinceItWasTaken"},
	},
}

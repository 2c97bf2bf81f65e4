package main

import "github.com/lanternway/lethe/internal/verify/check"

var loopBugs = []bug{
	{
		name: "started-sync-passes-for-done", promise: check.Saved,
		mistake: "A sync that no goroutine waits for is acknowledged without a look at how it ended.",
		edits:   []edit{{"io/disk/started.go", `err := l.tail.finish(s.frame)`, `var err error`}},
		test:    test{"io/disk", "TestAStartedSyncEnds"},
	},
	{
		name: "stalled-calls-unbounded", promise: check.Available,
		mistake: "Each call that stalls is given a thread, however many there are.",
		edits:   []edit{{"io/loop/loop.go", `l.calling >= callsPerWorker*l.width`, `false`}},
		test:    test{"io/loop", "TestTurnsThatWaitWithoutSayingSoHoldUpNoOther"},
	},
	{
		name: "two-pollers-woken", promise: check.Available,
		mistake: "A busy loop stays in Go's poller, so each event wakes two threads.",
		edits:   []edit{{"io/loop/poller_linux.go", "p.mayHold {\n\t\tp.leaveGoPoller()", "p.mayHold {"}},
		test:    test{"io/loop", "TestAPollerIsInGosPollerOnlyWhileItIsIdle"},
	},
}

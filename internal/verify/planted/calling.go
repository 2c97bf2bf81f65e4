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
	{
		name: "call-reused-too-soon", promise: check.Linearizable,
		mistake: "A client reuses a call that has an attempt under way, so another call gets its reply.",
		edits:   []edit{{"session/reuse.go", ` || c.attempts != 1`, ``}},
		test:    test{"session", "TestALateReplyNeverReachesTheNextCall"},
	},
	{
		name: "large-write-copied-to-followers", promise: check.Available,
		mistake: "A client copies a large write to the followers, whose links its append needs.",
		edits:   []edit{{"session/call.go", ` && !c.mustScout(address)`, ``}},
		test:    test{"session", "TestALargeWriteIsSentOnceWhileItsLeaderLeads"},
	},
	{
		name: "handover-amid-bulk", promise: check.Available,
		mistake: "A leader hands its group back while it commits megabytes, so the client sends them again.",
		edits:   []edit{{"raft/replica/leader.go", ` || r.commitsBulk()`, ``}},
		test:    test{"raft/replica", "TestHandingBackWaitsUntilBulkIsApplied"},
	},
	{
		name: "joined-read-ignores-validity", promise: check.Gone,
		mistake: "A read that has joined another's request relies on that caller's check of the validity.",
		edits:   []edit{{"../client/join.go", ` && !validityOf(reply).Lapsed()`, ``}},
		test:    test{"../client", "TestJoinedReadsAnswerAsLoneOnesDo"},
	},
	{
		name: "reader-leaves-calls-unread", promise: check.Available,
		mistake: "A caller that has been reading a connection leaves, and no one reads the other calls' replies.",
		edits:   []edit{{"io/transport/receive.go", `len(c.pending) > 0 || c.mailed`, `c.mailed || c.lastCall == 1 && len(c.pending) > 0`}},
		test:    test{"io/transport", "TestAReaderThatStopsWaitingLeavesNoCallUnread"},
	},
	{
		name: "closed-connection-used", promise: check.Available,
		mistake: "A call goes to a connection that closed while no one was reading it, and is left in doubt.",
		edits:   []edit{{"io/transport/conn.go", `&& c.socket.ended() {`, `&& false {`}},
		test:    test{"io/transport", "TestAConnectionThatClosedUnreadCostsNoCall"},
	},
	{
		name: "late-reader-trusted", promise: check.Available,
		mistake: "A connection counts as open because it has a reader, although that has yet to run.",
		edits:   []edit{{"io/transport/conn.go", `if check && c.failure == nil`, `if check && !c.reading && c.failure == nil`}},
		test:    test{"io/transport", "TestAConnectionThatClosedUnreadCostsNoCall"},
	},
	{
		name: "waiting-caller-unchecked", promise: check.Available,
		mistake: "A caller that waits for its reply sends a write without asking whether the connection has ended.",
		edits:   []edit{{"io/transport/conn.go", `(w == nil || !w.Repeatable)`, `w == nil`}},
		test:    test{"io/transport", "TestAConnectionThatClosedUnreadCostsNoCall"},
	},
	{
		name: "restarted-node-called-dead", promise: check.Available,
		mistake: "A question to one node goes to a connection that its restart has ended, and is not asked again.",
		edits:   []edit{{"session/control.go", `return !c.Changes() && !toOneNode`, `return !c.Changes() || toOneNode`}},
		test:    test{"../client", "TestANodeThatHasRestartedAnswersTheFirstQuestion"},
	},
	{
		name: "alarm-put-off-past-a-renewal", promise: check.Available,
		mistake: "Calls that put off their session's alarm forget the renewal of its lease.",
		edits:   []edit{{"session/alarm.go", `s.setNextAlarm(now, s.chores)`, `s.setNextAlarm(now, never)`}},
		test:    test{"session", "TestAnAlarmIsNeverPutOffPastWhatIsDue"},
	},
	{
		name: "replaced-page-lapses-early", promise: check.Available,
		mistake: "A batch that lists a record and replaces it gets a short validity, although a repeat would lose its page.",
		edits:   []edit{{"node/write/batch.go", `&& showsReplaced(w.wire(), resp) {`, `&& false {`}},
		test:    test{"node", "TestABatchWithAPutDelaysTheNextEraseNoMoreThanARead"},
	},
	{
		name: "batch-lapses-at-the-target", promise: check.Available,
		mistake: "A batch's validity does not allow for the backup target, so an erase during that wait costs it its reads.",
		edits:   []edit{{"node/write/batch.go", `if lacksEvidence {`, `if false {`}},
		test:    test{"node", "TestABatchStaysValidWhileItWaitsForTheTarget"},
	},
}

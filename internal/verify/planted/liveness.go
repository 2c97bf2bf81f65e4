package main

import "github.com/lanternway/lethe/internal/verify/check"

var livenessBugs = []bug{
	{
		name: "every-read-refused", promise: check.Available,
		mistake: "A node keeps every promise by answering no read.",
		edits: []edit{{"node/read/read.go",
			`resp.Validity = t.grant.Validity()`,
			`resp = wire.Refusal(memory.Errorf(memory.Unavailable, "no"))`}},
	},
	{
		name: "leader-keeps-old-match", promise: check.Available,
		mistake: "A returning replica does not ask for a new term, so its leader never sends what it forgot.",
		edits: []edit{{"raft/replica/rejoin.go",
			`answer.Term++`,
			``}},
		sign: lostLog,
	},
	{
		name: "lease-never-lapses", promise: check.Available,
		mistake: "A lease never lapses, so a dead process holds up a raise for ever.",
		edits: []edit{{"control/lease/lease.go",
			`l != nil && l.LastTick == t.Now {`,
			`l != nil && false {`}},
		sign: stuck,
	},
	{
		name: "answers-outlast-the-leader", promise: check.Available,
		mistake: "A returning replica goes by answers in the term of a leader that has since been removed, and takes its heartbeat.",
		edits: []edit{{"raft/replica/roster.go",
			`j.round, j.answers = j.round+1, nil`,
			`_ = j`}},
		test: test{"raft/replica", "TestAnswersFromBeforeALeaderLeftDoNotCount"},
	},
}

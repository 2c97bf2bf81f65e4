package main

import "github.com/lanternway/lethe/internal/verify/check"

var thriftBugs = []bug{
	{
		name: "heartbeat-commits-any-entry", promise: check.Saved,
		mistake: "A follower commits what lies at the index that a heartbeat names, though it may be a deposed leader's entry.",
		edits:   []edit{{"raft/replica/election.go", ` || at.Term != claim.Term`, ``}},
		test:    test{"raft/replica", "TestAHeartbeatCommitsNoEntryOfAnotherTerm"},
	},
	{
		name: "late-follower-counted-on", promise: check.Available,
		mistake: "A leader goes on waiting for the follower that it chose, so each write waits for a heartbeat.",
		edits:   []edit{{"raft/replica/thrift.go", `now >= f.askedAt+f.patience {`, `false {`}},
		test:    test{"raft/replica", "TestAFollowerThatFailsDelaysOneWrite"},
	},
	{
		name: "successor-waits-for-bulk", promise: check.Available,
		mistake: "A handover, which holds up writes, waits for the successor's appends to leave in bulk.",
		edits:   []edit{{"raft/replica/thrift.go", ` || l.successor != 0`, ``}},
		test:    test{"raft/replica", "TestAHandoverDoesNotWaitForHeldAppends"},
	},
	{
		name: "log-trimmed-under-a-follower", promise: check.Available,
		mistake: "A leader drops entries that a follower still lacks, so a short stall costs a snapshot.",
		edits:   []edit{{"node/upkeep/trim.go", `index+raft.Lag() <=`, `index <=`}},
		test:    test{"node", "TestEntriesAreKeptOnlyWhileAMemberMayLackThem"},
	},
}

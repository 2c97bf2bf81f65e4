package main

import "github.com/lanternway/lethe/internal/verify/check"

var moveBugs = []bug{
	{
		name: "old-disk-asks-old-roster", promise: check.Saved,
		mistake: "A returning replica asks only the members that its own disk remembers.",
		edits: []edit{{"raft/replica/rejoin.go",
			`r.Adopt(answer.Roster)`,
			`error(nil)`}},
		test: test{"raft/replica", "TestOldDiskAsksTheNewRoster"},
	},
	{
		name: "newcomer-ignores-its-promotion", promise: check.Saved,
		mistake: "An empty newcomer makes do with a majority's answers, though the leader has logged its promotion.",
		edits: []edit{{"raft/replica/rejoin.go",
			`return answer.Steady && `,
			`return `}},
		test: test{"raft/replica", "TestForgetfulNewcomerWaitsIfItMayHaveVoted"},
	},
	{
		name: "deposed-leader-confirms-a-newcomer", promise: check.Saved,
		mistake: "A leader speaks for the voters that a newcomer cannot reach, without having heard from them.",
		edits: []edit{{"raft/replica/rejoin.go",
			`case l.confirmedAt() > f.question.at:`,
			`default:`}},
		test: test{"raft/replica", "TestALeaderConfirmsANewcomerOnlyByLaterHeartbeats"},
	},
	{
		name: "two-rosters-behind", promise: check.Saved,
		mistake: "A replica learns of a roster only by applying it, so it may campaign with one that is two steps old.",
		edits: []edit{{"raft/replica/roster.go",
			`err = r.Adopt(change.From)`,
			`_ = change`}},
		test: test{"raft/replica", "TestReplicaIsNeverTwoRostersBehindItsLog"},
	},
	{
		name: "earlier-stint-counts", promise: check.Available,
		mistake: "A leader takes a late acknowledgement from a replica that has since been deleted and made again.",
		edits: []edit{{"raft/replica/roster.go",
			`&& !slices.Equal(m.GetContext(), r.stint())`,
			`&& slices.Equal(m.GetContext(), []byte("never"))`}},
		test: test{"raft/replica", "TestMessagesFromAnEarlierStintDoNotCount"},
	},
	{
		name: "learner-sets-the-bound", promise: check.Available,
		mistake: "Returning voters wait for a log as good as the learner's, which cannot lead.",
		edits: []edit{{"raft/replica/rejoin.go",
			`r.Votes(id) && best.Behind(answer.Last)`,
			`best.Behind(answer.Last)`}},
		test: test{"raft/replica", "TestLearnersTailSetsNoBound"},
	},
	{
		name: "absent-node-knows-nothing", promise: check.Saved,
		mistake: "A node that has deleted its replica answers like an empty one, so former voters can elect each other.",
		edits: []edit{{"node/replicas.go",
			`Round: ask.Round, Roster: info.Roster()}`,
			`Round: ask.Round}`}},
		test: test{"node", "TestFormerVotersElectNobody"},
	},
	{
		name: "newcomer-waits-for-the-dead", promise: check.Available,
		mistake: "A new replica waits for every voter's answer, the dead one's too.",
		edits: []edit{{"raft/replica/rejoin.go",
			`if r.neverVoted() {`,
			`if false {`}},
		test: test{"raft/replica", "TestDeadVoterDoesNotHoldUpItsReplacement"},
	},
	{
		name: "lost-zone-is-copied", promise: check.Available,
		mistake: "The shards of a zone that is out are rebuilt elsewhere as soon as one node's would be.",
		edits:   []edit{{"control/placement/mend.go", `if p.awaits(g, n) {`, `if false {`}},
		test:    test{"control/placement", "TestTheLossOfAZoneCopiesNoShard"},
	},
	{
		name: "moved-replica-keeps-rows", promise: check.Gone,
		mistake: "A replica that has moved away loses its log and keeps its rows, which no erase reaches.",
		edits: []edit{{"node/replicas.go",
			`g.deleteState(b)`,
			`error(nil)`}},
		sign: sign{"a node that holds nothing has keys", "to delete the key"},
	},
}

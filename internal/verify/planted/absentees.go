package main

import "github.com/lanternway/lethe/internal/verify/check"

var absenteeBugs = []bug{
	{
		name: "rejoin-by-two-of-four", promise: check.Saved,
		mistake: "One of five voters rejoins once it has a majority with itself.",
		edits:   []edit{{"raft/replica/absentee.go", `answered == len(peers)-1`, `answered >= len(peers)-2`}},
		test:    test{"raft/replica", "TestTwoOfFourAnswersEndNoRejoin"},
	},
	{
		name: "forgotten-acknowledgement-counts", promise: check.Saved,
		mistake: "A leader that a rejoin did without commits by an acknowledgement of the former store.",
		edits:   []edit{{"raft/replica/absentee.go", `r.progress(peer).Match > status.GetCommit()`, `false`}},
		test:    test{"raft/replica", "TestAnAbsenteeCountsNoForgottenAcknowledgement"},
	},
	{
		name: "forgotten-vote-counts", promise: check.Saved,
		mistake: "A candidate that a rejoin did without wins by a vote of the former store.",
		edits:   []edit{{"raft/replica/absentee.go", `r.spoiltTerm = status.GetTerm()`, ``}},
		test:    test{"raft/replica", "TestAnAbsenteeCountsNoForgottenVote"},
	},
	{
		name: "second-hand-generation-discounts-nothing", promise: check.Saved,
		mistake: "A node discounts a store's word only when it meets the next one itself.",
		edits: []edit{{"node/peers/generation.go",
			`o.supersede(news.Node, news.Generation, now)`,
			`o.node.Stop(o.saveGeneration(news.Node, news.Generation))`}},
		test: test{"node", "TestALeaderThatHearsOfARebootDiscountsItsAcknowledgements"},
	},
	{
		name: "absent-leader-keeps-its-match", promise: check.Available,
		mistake: "A replica that rejoins without its leader's answer stays in that leader's term.",
		edits:   []edit{{"raft/replica/rejoin.go", `!j.leaderAnswered(term)`, `false`}},
		test:    test{"raft/replica", "TestARejoinWithoutTheLeaderEndsItsTerm"},
	},
}

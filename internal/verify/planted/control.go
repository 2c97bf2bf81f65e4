package main

import "github.com/lanternway/lethe/internal/verify/check"

var controlBugs = []bug{
	{
		name: "names-clipped-only-when-applied", promise: check.Available,
		mistake: "The control group logs a lease's names whole, in a command of any size.",
		edits: []edit{
			{"control/bounds.go", `!call.Verb.Administers() && call.Lease != nil {`, `false {`},
			{"control/bounds.go", `size > maxCallBytes {`, `false {`},
		},
		test: test{"control", "TestAFloodOfLongNamesLeavesRoomForOtherKeys"},
	},
	{
		name: "one-key-takes-every-lease", promise: check.Available,
		mistake: "A key gets leases until the table is full.",
		edits: []edit{{"control/lease/share.go",
			`if key == "" {`,
			`if true {`}},
		test: test{"control", "TestOneKeyGetsAtMostHalfOfTheLeases"},
	},
	{
		name: "lease-time-waits-for-a-gap", promise: check.Available,
		mistake: "Lease time advances only when no command of the control group is in flight.",
		edits:   []edit{{"node/controller/controller.go", `c.leadOwed && c.group.Ready()`, `false`}},
		test:    test{"node", "TestLeasesLapseWhileRefusedCallersKeepAsking"},
	},
	{
		name: "unsendable-entry-kept", promise: check.Available,
		mistake: "A replica keeps an entry that it can send to nobody.",
		edits: []edit{{"raft/raftlog/unsendable.go",
			`size > wire.MaxFrameBytes {`,
			`size > wire.MaxFrameBytes && false {`}},
		test: test{"node", "TestAControlGroupThatLoggedTooLargeAnEntryRecovers"},
	},
	{
		name: "oversize-reply-dropped", promise: check.Available,
		mistake: "A reply that fits no frame ends the connection without a word.",
		edits: []edit{{"io/transport/answer.go",
			`size > wire.MaxFrameBytes {`,
			`false {`}},
		test: test{"io/transport", "TestWhatFitsNoFrameIsAnErrorToItsCaller"},
	},
	{
		name: "loss-forgets-the-lost", promise: check.Saved,
		mistake: "A declaration of a loss takes the nodes that were lost before it for voters.",
		edits: []edit{{"control/loss/declare.go",
			`slices.Concat(d.barred, d.listed.Nodes)`,
			`nil`}},
		sign: sign{"a command ended a majority", "would end the majority"},
	},
	{
		name: "old-nodes-trusted-to-list-a-loss", promise: check.Saved,
		mistake: "A declaration of a loss relies on the agreement of nodes that keep no list.",
		edits: []edit{{"control/loss/declare.go",
			`!allKeepLists(answers) && !d.decided()`,
			`false`}},
		test: test{"control/loss", "TestBelowTheFloorAnUnfinishedDeclarationStillCounts"},
	},
	{
		name: "parent-judges-its-childs-floor", promise: check.Linearizable,
		mistake: "A shard without its fence says needs_floor about an owner that it has given away.",
		edits: []edit{{"store/shard/admit.go",
			`err != nil && err.Code == wire.Misrouted {`,
			`err != nil && false {`}},
		test: test{"node", "TestParentLeavesTheFloorOfAnOwnerThatItGaveAwayToTheChild"},
	},
	{
		name: "successor-invited-too-early", promise: check.Available,
		mistake: "A leader has its successor campaign before it has applied its own last entries.",
		edits: []edit{{"raft/replica/invitation.go",
			`r.log.Applied() >= r.log.Last().Index ||`,
			`true ||`}},
		test: test{"raft/replica", "TestTransferLetsTheLeaderApplyItsLogFirst"},
	},
	{
		name: "pre-votes-back-off", promise: check.Available,
		mistake: "A replica waits longer after each pre-vote that nobody was there to answer.",
		edits: []edit{{"raft/replica/campaign.go",
			`now + campaignRetry + r.env.Jitter(campaignRetry)`,
			`now + (campaignRetry+r.env.Jitter(campaignRetry))<<min(r.election.campaigns/3, 3)`}},
		test: test{"raft/replica", "TestALongOutageDoesNotDelayTheNextElection"},
	},
	{
		name: "rival-losses-both-agreed", promise: check.Saved,
		mistake: "A node accepts a declaration after it has promised a later one.",
		edits: []edit{{"control/loss/vote.go",
			`call.Accepts() && call.Ballot >= vote.Promised:`,
			`call.Accepts():`}},
		test: test{"control/loss", "TestRivalDeclarationsNeverEndAMajority"},
	},
	{
		name: "receipt-taken-on-its-seal", promise: check.Gone,
		mistake: "A shard reports on a receipt without looking for its erase.",
		edits: []edit{{"store/shard/receipt.go",
			`if stored == nil {
		return 0, errNoErase`,
			`if stored == nil {
		return op.ErasedAt, nil`}},
		sign: sign{"a forged receipt verified", "a forged receipt was answered"},
	},
	{
		name: "receipt-of-any-scope", promise: check.Gone,
		mistake: "The receipt of one key's erase passes for that of its owner's.",
		edits: []edit{{"store/shard/receipt.go",
			`r.rules.FormerPlaces(owner), place) ||`,
			`r.rules.FormerPlaces(owner), place) || false &&`}},
		sign: sign{"a forged receipt verified", "a forged receipt was answered"},
	},
}

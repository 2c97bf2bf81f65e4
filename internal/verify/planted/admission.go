package main

import "github.com/lanternway/lethe/internal/verify/check"

var admissionBugs = []bug{
	{
		name: "backlog-is-shed", promise: check.Available,
		mistake: "A gate sheds what a stall has left behind, though that shrinks by itself.",
		edits:   []edit{{"base/admit/shed.go", `t.grown++; length < t.length-t.turns/leastShrinkage {`, `t.grown++; false {`}},
		test:    test{"base/admit", "TestABacklogThatShrinksIsNotShed"},
	},
	{
		name: "bulk-starves", promise: check.Available,
		mistake: "Work that is passed over at a gate earns no credit.",
		edits:   []edit{{"base/admit/party.go", `p.parent.given += `, `_ = `}},
		test:    test{"base/admit", "TestClassesShareByWeight"},
	},
	{
		name: "large-work-earns-too-slowly", promise: check.Available,
		mistake: "Work that is passed over at a gate earns credit by the turn, whatever the turn costs.",
		edits:   []edit{{"base/admit/party.go", `max(cost*grains/`, `max(grains/`}},
		test:    test{"base/admit", "TestLargeWorkWaitsOnlyUntilItHasEarnedItsCost"},
	},
	{
		name: "full-link-unseen", promise: check.Available,
		mistake: "A client goes only by the wait that a node reports, and not by replies that queue on its link.",
		edits:   []edit{{"session/lanes.go", `node[shortRead].path = new(path)`, ``}},
		test:    test{"session", "TestAFullLinkCarriesFewRepliesThatLapse"},
	},
	{
		name: "own-link-unseen", promise: check.Available,
		mistake: "A client bounds its reads to each node, but not those that queue together on its own link.",
		edits:   []edit{{"session/call.go", ` || !c.mayTakeIn()`, ``}},
		test:    test{"session", "TestAMachineWithASlowLinkRecoversFromAnOutage"},
	},
	{
		name: "busy-node-sheds-all", promise: check.Available,
		mistake: "A node that has a little too much to do gives all its shards to its peers.",
		edits:   []edit{{"node/health/replicas.go", `s.keeps-s.part, now`, `0, now`}},
		test:    test{"node", "TestABusyNodeGivesUpOnlyWhatItCannotCarry"},
	},
	{
		name: "crowd-keeps-a-link-full", promise: check.Available,
		mistake: "A lane whose replies come too late gets no window.",
		edits:   []edit{{"session/lanes.go", `l.followPath(took-response.Waited, now)`, ``}},
		test:    test{"session", "TestACrowdFillsEachLeadersLinkWithValidReplies"},
	},
	{
		name: "lane-steered-by-latency", promise: check.Available,
		mistake: "A session takes a slow link for a queue at the node.",
		edits:   []edit{{"session/lanes.go", `l.Observe(max(response.Waited, l.path.queued(took, now)))`, `l.Observe(took)`}},
		test:    test{"session", "TestAStallOrASlowLinkIsNoFlood"},
	},
	{
		name: "sequel-is-shed", promise: check.Available,
		mistake: "A flooded client serves a turn's read, and then refuses its put.",
		edits:   []edit{{"session/turn.go", `if c.follows != ungated {`, `if false {`}},
		test:    test{"session", "TestAFloodOfTurnsWastesNoReads"},
	},
	{
		name: "owner-fills-a-lane", promise: check.Available,
		mistake: "A gateway sends a node all of one owner's calls at once.",
		edits:   []edit{{"session/turn.go", `, Window: window}`, `}`}},
		test:    test{"session", "TestAGatewaySendsNoWaveOfOneOwnersCalls"},
	},
	{
		name: "wavering-queue-never-stands", promise: check.Available,
		mistake: "A gate takes a queue that is shorter by one for a backlog that will clear.",
		edits:   []edit{{"base/admit/shed.go", `t.length-t.turns/leastShrinkage`, `t.length`}},
		test:    test{"base/admit", "TestAQueueThatOnlyWaversStands"},
	},
	{
		name: "refused-connection-times-out", promise: check.Available,
		mistake: "A gateway takes a connection whose requests it has refused for a silent one.",
		edits:   []edit{{"io/httpserver/visitor.go", `Await(idleLimit)`, `Await(headerLimit)`}},
		test:    test{"io/httpserver", "TestAConnectionThatHasBeenAnsweredEndsOnlyOnceIdle"},
	},
	{
		name: "body-taken-for-a-request", promise: check.Linearizable,
		mistake: "A gateway takes a body that it has not read for another request.",
		edits:   []edit{{"io/httpserver/exchange.go", `_, _ = io.Copy(io.Discard, &x.body)`, `return true`}},
		test:    test{"io/httpserver", "TestRequestsAreFramedAndAnsweredAsByTheStandardServer"},
	},
	{
		name: "header-name-with-a-space", promise: check.Linearizable,
		mistake: "A gateway ignores a header that a proxy may have framed the request by.",
		edits:   []edit{{"io/httpserver/head.go", `!httpguts.ValidHeaderFieldName(name)`, `name == ""`}},
		test:    test{"io/httpserver", "TestRequestsAreFramedAndAnsweredAsByTheStandardServer"},
	},
	{
		name: "watch-looks-once", promise: check.Available,
		mistake: "A gateway works on for callers who have hung up.",
		edits:   []edit{{"io/httpserver/watch.go", `x.seen = true`, ``}},
		test:    test{"io/httpserver", "TestARequestEndsWithItsClientOrItsTime"},
	},
	{
		name: "flood-passes-for-a-stall", promise: check.Available,
		mistake: "Any slow calls count as a stall, so a flood of the nodes keeps its grace for good.",
		edits:   []edit{{"base/admit/stalls.go", `waited <= s.usual+stallGap`, `waited <= 2*stallGap`}},
		test:    test{"base/admit", "TestWaitsThatLeapAreAStallAndThoseThatCreepAreNone"},
	},
	{
		name: "large-batch-fills-a-node", promise: check.Available,
		mistake: "One large batch takes all the room of a small node.",
		edits:   []edit{{"base/admit/quota.go", `c.Cost = min(c.Cost, (free+1)/2)`, ``}},
		test:    test{"node", "TestTheLargestBatchShutsNobodyOutOfASmallNode"},
	},
}

package main

import "github.com/lanternway/lethe/internal/verify/check"

var admissionBugs = []bug{
	{
		name: "backlog-is-shed", promise: check.Available,
		mistake: "A gate sheds what a stall has left behind, though that shrinks by itself.",
		edits:   []edit{{"base/admit/shed.go", `t.grown++; length < t.length {`, `t.grown++; false {`}},
		test:    test{"base/admit", "TestABacklogThatShrinksIsNotShed"},
	},
	{
		name: "bulk-starves", promise: check.Available,
		mistake: "Work that is passed over at a gate earns no credit.",
		edits:   []edit{{"base/admit/party.go", `p.parent.given += `, `_ = `}},
		test:    test{"base/admit", "TestClassesShareByWeight"},
	},
	{
		name: "lane-steered-by-latency", promise: check.Available,
		mistake: "A session takes a slow link for a queue at the node.",
		edits:   []edit{{"edge/session/lanes.go", `l.Observe(response.Waited)`, `l.Observe(took)`}},
		test:    test{"edge/session", "TestAStallOrASlowLinkIsNoFlood"},
	},
	{
		name: "screen-answers-a-body", promise: check.Linearizable,
		mistake: "A gateway's screen takes a chunk of one request's body for another request.",
		edits:   []edit{{"io/httpserver/screen.go", `f.lost = !plain || f.owed < 0`, `f.lost = f.owed < 0`}},
		test:    test{"io/httpserver", "TestAScreenSeesOnlyWhatTheServerTakesForOneRequest"},
	},
	{
		name: "large-batch-fills-a-node", promise: check.Available,
		mistake: "One large batch takes all the room of a small node.",
		edits:   []edit{{"base/admit/quota.go", `c.Cost = min(c.Cost, (free+1)/2)`, ``}},
		test:    test{"node", "TestTheLargestBatchShutsNobodyOutOfASmallNode"},
	},
}

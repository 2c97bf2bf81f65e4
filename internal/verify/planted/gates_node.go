package main

import "github.com/lanternway/lethe/internal/verify/check"

var nodeGateBugs = []bug{
	{
		name: "stuck-shard-fills-the-gate", promise: check.Available,
		mistake: "The writes of a stuck shard keep their room in the node's logs, and other shards wait for it.",
		edits:   []edit{{"node/gates/log.go", `return l.stuck && !was`, `return false && !was`}},
		test:    test{"node", "TestAStuckShardHoldsUpNoOthersWrites"},
	},
	{
		name: "erase-is-sifted", promise: check.Available,
		mistake: "An erase that has waited in a flooded socket is shed with the flood.",
		edits:   []edit{{"node/admission.go", `class == admit.Read || class == admit.Write`, `class != admit.Bulk`}},
		test:    test{"node", "TestAFloodedSocketShedsReadsButNoErase"},
	},
	{
		name: "bulk-fills-the-log", promise: check.Available,
		mistake: "Bulk writes keep all their room in the log while small ones queue behind them.",
		edits:   []edit{{"node/gates/log.go", `spare*spare*mostBytes`, `mostBytes`}},
		test:    test{"node/gates", "TestBulkWritesHaveTheRoomThatIsSpare"},
	},
	{
		name: "late-sweep-gains-nothing", promise: check.Available,
		mistake: "A sweep that is late has no more of the log than one that has time.",
		edits:   []edit{{"base/admit/pacer.go", `case u == Late:`, `case false:`}},
		test:    test{"node", "TestALateSweepRefusesNoPutAndEnds"},
	},
	{
		name: "bulk-log-closes", promise: check.Available,
		mistake: "Bulk writes get no room in the log while other requests wait.",
		edits:   []edit{{"node/gates/log.go", `l.Small.Observe(queued)`, `if l.Small.Observe(queued); l.Small.Crowded() { l.Bulk.SetLimit(0) }`}},
		sign:    sign{"a class starved", "has starved beside a flood"},
	},
	{
		name: "redirected-call-keeps-its-place", promise: check.Available,
		mistake: "A call that is sent on to another leader keeps its room in the node's memory for good.",
		edits:   []edit{{"node/request.go", `req.shard.node.admission.memory.Release(&req.claim)`, `if resp.Err != errNotLeader { req.shard.node.admission.memory.Release(&req.claim) }`}},
		sign:    sign{"an idle holder", "something idle is in the gate"},
	},
}

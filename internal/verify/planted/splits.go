package main

import "github.com/lanternway/lethe/internal/verify/check"

const childsCounts = `child.work.Migration.Counts = wire.Counts{}`

var splitBugs = []bug{
	{
		name: "child-forgets-request-ids", promise: check.Linearizable,
		mistake: "The child of a split does not know the request ids that its parent remembered.",
		edits:   []edit{{"store/shard/split.go", childsCounts, childsCounts + `; child.work.Windows = windows{}`}},
	},
	{
		name: "child-forgets-fences", promise: check.Fenced,
		mistake: "The child of a split starts without fences, and gets them only with the next orders.",
		edits: []edit{{"store/shard/split.go",
			`r.Range, r.SplitChild = given, nil`,
			`r.Range, r.SplitChild, r.Fences = given, nil, memory.PerFleet[wire.Fence]{}`}},
		test: test{"store/shard", "TestChildKeepsFencesAndLoggedTime"},
	},
	{
		name: "child-skips-the-pass", promise: check.ProvenRollback,
		mistake: "The child of a split leaves the rest of a migration's pass to its parent.",
		edits:   []edit{{"store/shard/split.go", childsCounts, childsCounts + `; child.work.Migration.Done = true`}},
		test:    test{"store/shard", "TestSplitInAPassCountsEachRowOnce"},
	},
	{
		name: "parent-keeps-serving", promise: check.Linearizable,
		mistake: "A shard that has split goes on reading its child's rows.",
		edits: []edit{{"store/shard/admit.go",
			`if !s.rules.Range.Contains(place) {`,
			`if splitChild := s.SplitChild(); !s.rules.Range.Contains(place) && (req.Writes() || splitChild == nil || !splitChild.Range.Contains(place)) {`}},
		sign: sign{"a parent served its child's places", "in its parent"},
	},
	{
		name: "reborn-child-votes", promise: check.Saved,
		mistake: "An old disk that applies a split again lets the child vote at once.",
		edits:   []edit{{"raft/replica/birth.go", `Vouched: r.NewTo(at.Index)`, `Vouched: true`}},
		test:    test{"node", "TestOldDiskThatReplaysASplitForgetsNoWrite"},
	},
	{
		name: "missed-child-votes", promise: check.Saved,
		mistake: "An old disk that passes a split by a snapshot lets the empty child vote at once.",
		edits:   []edit{{"raft/replica/birth.go", `return r.NewTo(r.log.Applied() + 1)`, `return true`}},
		test:    test{"node", "TestOldDiskThatSkipsASplitForgetsNoWrite"},
	},
	{
		name: "old-disk-knows-what-is-unserved", promise: check.Saved,
		mistake: "An old disk takes the places that were unserved when it was copied for unserved still.",
		edits:   []edit{{"node/unserved.go", `n.identity.Unserved = nil`, ``}},
		test:    test{"node", "TestOldDiskThatHadMissedAChildForgetsNoWrite"},
	},
	{
		name: "snapshot-skips-split", promise: check.Saved,
		mistake: "A replica that helped to commit a split takes a snapshot past it, and deletes the child's rows.",
		edits:   []edit{{"raft/replica/birth.go", `if entry.Index <= r.log.Applied() || !r.holds(entry) {`, `if true {`}},
		test:    test{"node", "TestReplicaThatCommittedASplitDoesNotSkipIt"},
	},
	{
		name: "replicas-overlap", promise: check.Saved,
		mistake: "A child takes its snapshot while its parent on the same node still holds its places.",
		edits:   []edit{{"node/ranges.go", `return ok && claim.Overlaps(places)`, `return ok && claim.Overlaps(places) && false`}},
	},
	{
		name: "empty-parent-replays", promise: check.Saved,
		mistake: "An empty replica of a shard that has split replays its log from the first entry, over its child's rows.",
		edits: []edit{
			{"node/ranges.go", `return ok && founding != `, `return false && ok && founding != `},
			{"node/split.go", `g.replica.Leading() && s.state.SplitChild() != nil {`, `s == nil {`},
		},
		test: test{"node", "TestEmptyParentDoesNotReplayOverItsChild"},
	},
	{
		name: "unreported-child-is-fenced", promise: check.Fenced,
		mistake: "A parent's report counts for its whole range in the map, although it has split.",
		edits: []edit{{"control/reports.go",
			`min(shard.Range.Last, m.cluster.Shards[at].Range.Last)`,
			`m.cluster.Shards[at].Range.Last`}},
		test: test{"control", "TestFloorWaitsForTheChildOfASplit"},
	},
}

package main

import "github.com/lanternway/lethe/internal/verify/check"

// Entries that are evaluated in memory, or off the loop.
var draftBugs = []bug{
	{
		name: "batch-pins-nothing", promise: check.Linearizable,
		mistake: "A batch keeps no segment, so write-back removes what it is about to read.",
		edits:   []edit{{"store/packed/draft.go", `if !b.memoryOnly && !b.pinned {`, `if false {`}},
		test:    test{"store/packed", "TestASoundDraftHasReadRight"},
	},
	{
		name: "draft-misses-unnoticed", promise: check.Linearizable,
		mistake: "An entry applies as if what memory lacks did not exist.",
		edits:   []edit{{"store/packed/draft.go", "nil, false\n\treturn !b.source.missed", "nil, false\n\treturn true"}},
	},
	{
		name: "owner-stays-underived", promise: check.Gone,
		mistake: "An owner's first derived row leaves it marked as having none, so erases do not look for that row.",
		edits:   []edit{{"store/barrier/lineage.go", `l.From, false`, `l.From, o.state.Underived`}},
	},
	{
		name: "follower-applies-ahead-of-leader", promise: check.Linearizable,
		mistake: "A leader announces a split that it has yet to apply, so the child can elect another while it serves.",
		edits:   []edit{{"raft/replica/replica.go", `min(r.synced, r.log.Applied())`, `r.synced`}},
		test:    test{"raft/replica", "TestNoFollowerAppliesAheadOfItsLeader"},
	},
}

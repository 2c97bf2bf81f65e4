package main

import "github.com/lanternway/lethe/internal/verify/check"

// Entries that are evaluated in memory, or off the loop.
var draftBugs = []bug{
	{
		name: "draft-survives-write-back", promise: check.Linearizable,
		mistake: "An entry applies by rows that a write-back moved while it read them.",
		edits:   []edit{{"store/packed/draft.go", `if o.hasRecent && !b.source.store.values.current(o.place, o.values) {`, `if false {`}},
		test:    test{"store/packed", "TestASoundDraftHasReadRight"},
	},
	{
		name: "draft-misses-unnoticed", promise: check.Linearizable,
		mistake: "An entry applies as if what memory lacks did not exist.",
		edits:   []edit{{"store/packed/draft.go", `sound := !b.source.missed`, `sound := true`}},
	},
	{
		name: "follower-applies-ahead-of-leader", promise: check.Linearizable,
		mistake: "A leader announces a split that it has yet to apply, so the child can elect another while it serves.",
		edits:   []edit{{"raft/replica/replica.go", `min(r.synced, r.log.Applied())`, `r.synced`}},
		test:    test{"raft/replica", "TestNoFollowerAppliesAheadOfItsLeader"},
	},
}

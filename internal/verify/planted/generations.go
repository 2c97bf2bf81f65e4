package main

import "github.com/lanternway/lethe/internal/verify/check"

var generationBugs = []bug{
	{
		name: "former-directory-counts", promise: check.Saved,
		mistake: "A store that another has since replaced goes on as if it were current.",
		edits:   []edit{{"wire/generation.go", `return g != Generation{} &&`, `return false &&`}},
		test:    test{"node", "TestFormerDirectoryLosesNoWrite"},
	},
	{
		name: "superseded-store-goes-on", promise: check.Saved,
		mistake: "A store that is told of a later generation takes a new one, and does not rejoin.",
		edits:   []edit{{"node/correspondent.go", `err = cmp.Or(err, g.replica.Rejoin(now))`, ``}},
		test:    test{"node", "TestFormerDirectoryLosesNoWrite"},
	},
	{
		name: "generation-not-passed-on", promise: check.Saved,
		mistake: "A node knows only the generations of the peers that it has met.",
		edits:   []edit{{"node/peers/generation.go", `if news.Rank > g.latest[news.Node].Rank {`, `if false {`}},
		test:    test{"node", "TestFormerDirectoryLosesNoWriteBesideAStranger"},
	},
	{
		name: "replaced-process-promises", promise: check.Linearizable,
		mistake: "A leader lets a follower rejoin, and still counts on the promise of the process before it.",
		edits:   []edit{{"raft/replica/rejoin.go", `r.releasePromise(to)`, ``}},
		test:    test{"node", "TestLeaseEndsWithThePromiseOfAReplacedProcess"},
	},
	{
		name: "generation-not-synced", promise: check.Saved,
		mistake: "A node lets a peer rejoin before it has synced that peer's generation.",
		edits:   []edit{{"node/peers/office.go", `.generations.unsynced > 0:`, `.generations.unsynced < 0:`}},
		test:    test{"node", "TestNoRejoinBeforeThePeersHaveSyncedTheGeneration"},
	},
}

package main

import "github.com/lanternway/lethe/internal/verify/check"

var failoverBugs = []bug{
	{
		name: "broken-connection-shortens-bound", promise: check.Linearizable,
		mistake: "A follower takes the end of a connection for proof that its leader is dead.",
		edits:   []edit{{"raft/replica/promise.go", `e.promisedUntil = max(until, e.boundUntil)`, `e.promisedUntil = until`}},
		sign:    twoLeaders,
	},
	{
		name: "short-bound-beside-old-leader", promise: check.Linearizable,
		mistake: "A follower gives the short bound to a leader that names none, and counts on a second.",
		edits:   []edit{{"raft/replica/promise.go", `bound := boundOf(asked.Bound)`, `bound := boundOf(cmp.Or(asked.Bound, 2*BeatEvery))`}},
		sign:    twoLeaders,
	},
	{
		name: "long-lease-on-short-bound", promise: check.Linearizable,
		mistake: "A leader counts on the longest bound, whatever it asked for.",
		edits:   []edit{{"raft/replica/election.go", `support.Bound = claim.Pledge.Bound`, ``}},
		sign:    twoLeaders,
	},
	{
		name: "later-bound-ends-earlier", promise: check.Linearizable,
		mistake: "A heartbeat that asks for a short bound ends the long one of the heartbeat before.",
		edits:   []edit{{"raft/replica/promise.go", `max(r.election.boundUntil, now+bound)`, `now + bound`}},
		test:    test{"raft/replica", "TestAShorterBoundLeavesAnEarlierOneRunning"},
	},
	{
		name: "bound-named-below-its-floor", promise: check.Available,
		mistake: "A leader names a bound to a binary that cannot read such a heartbeat.",
		edits:   []edit{{"node/failover.go", `n.storeFence() < memory.NamedBounds`, `n.cfg.StoreVersion < memory.NamedBounds`}},
		test:    test{"node", "TestBelowItsFloorNoClaimNamesABound"},
	},
	{
		name: "crossing-pre-votes-both-pass", promise: check.Available,
		mistake: "Two voters that campaign at once grant each other a pre-vote, and split the vote.",
		edits:   []edit{{"raft/replica/election.go", `return r.meetsRival(m, now)`, `return true`}},
		test:    test{"raft/replica", "TestPreVotesThatCrossSplitNoVote"},
	},
	{
		name: "new-leader-refuses-writes", promise: check.Available,
		mistake: "A leader refuses a write that comes just before its first entry applies, and the caller rests.",
		edits:   []edit{{"node/held.go", `if now >= until || isOver(now) {`, `if true {`}},
		test:    test{"node", "TestANewLeaderHoldsAWriteUntilItsFirstEntryHasApplied"},
	},
	{
		name: "patient-below-its-floor", promise: check.Available,
		mistake: "A client asks to be held by a binary that cannot read such a frame.",
		edits:   []edit{{"session/leaderless.go", ` && c.session.StoreFloor() >= memory.PatientAttempts`, ``}},
		test:    test{"session", "TestBelowItsFloorNoAttemptIsPatient"},
	},
	{
		name: "dead-node-holds-the-asker", promise: check.Available,
		mistake: "A call waits for a node that has never answered it to name a leader.",
		edits:   []edit{{"session/leaderless.go", ` && slices.Contains(c.failover.leaderless, address)`, ``}},
		test:    test{"session", "TestAHeldAskerGoesToTheLeaderAtOnce"},
	},
	{
		name: "refused-asker-holds-the-shard", promise: check.Available,
		mistake: "A replica that is cut off has all calls wait for one that the leader refuses.",
		edits:   []edit{{"session/leaderless.go", `case !c.failover.toldOfOne:`, `default:`}},
		test:    test{"session", "TestOneReplicaThatKnowsNoLeaderHoldsUpNoRead"},
	},
	{
		name: "backlog-leaves-at-once", promise: check.Available,
		mistake: "All the calls that have waited for a leader go to it together, and their replies lapse.",
		edits:   []edit{{"session/backlog.go", `if !a.joined && c.spent >= backlogAfter {`, `if false {`}},
		test:    test{"session", "TestAFleetsBacklogDrainsAtTheLinksRate"},
	},
	{
		name: "stall-deposes-the-leader", promise: check.Available,
		mistake: "Followers that have been stalled themselves campaign before they read their mail.",
		edits:   []edit{{"node/failover.go", `g.replica.Overslept(now)`, ``}},
		test:    test{"node", "TestAStallOfAllNodesElectsNobody"},
	},
}

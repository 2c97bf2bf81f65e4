package main

import (
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/sim"
)

const sidelineFile = "raft/replica/sideline.go"

var sidelineBugs = []bug{
	{
		name: "rejoin-asks-any-one-peer", promise: check.Saved,
		mistake: "A returning replica takes one voter's answer for both, with no sideline.",
		edits: []edit{{sidelineFile,
			`		case settled.Order == 0 || settled.Roster`,
			`		case r.rejoin.hasAnswer(fellow):
			return third, true
		case settled.Order == 0 || settled.Roster`}},
		sign: diverged, seeds: sim.FirstSideliningSeed,
	},
	{
		name: "sideline-trusted-unsettled", promise: check.Saved,
		mistake: "A voter testifies to an order that its shard has not settled.",
		edits: []edit{{sidelineFile,
			`	settled := r.log.Header.Settled
`, `	settled := wire.Settlement{Sideline: r.latestSideline(), Roster: r.Version}
`}},
		sign: diverged, seeds: sim.FirstSideliningSeed,
	},
	{
		name: "replica-lifts-sideline-alone", promise: check.Saved,
		mistake: "A replica counts a sidelined node again as soon as that one speaks.",
		edits:   []edit{{sidelineFile, `{ return r.env.Sidelines().Of(peer) != 0 }`, `{ return false }`}},
		sign:    diverged, seeds: sim.FirstSideliningSeed,
	},
	{
		name: "lifted-sideline-excuses", promise: check.Saved,
		mistake: "A rejoin relies on an order that the control group had lifted.",
		edits:   []edit{{sidelineFile, ` || ruling.Lifted(settled.Sideline):`, `:`}},
		sign:    diverged, seeds: sim.FirstSideliningSeed,
	},
	{
		name: "sideline-never-lifted", promise: check.Available,
		mistake: "A node that is back stays sidelined.",
		edits:   []edit{{"node/controller/sidelines.go", `return in.Question == 0 || now-back.since >= UpFor`, `return false`}},
		sign:    stuck, seeds: sim.FirstSideliningSeed,
	},
	{
		name: "sideline-lifted-before-the-ruling", promise: check.Available,
		mistake: "A rebooted node's order is lifted before it can rejoin by it.",
		edits: []edit{{"node/controller/sidelines.go", `	if order.Order == 0 || in.Map < order.Order {
		return false
	}`, `	if in.Map < order.Order || order.Order == 0 {
		return order.Order != 0
	}`}},
		sign: stuck, seeds: sim.FirstSideliningSeed,
	},
	{
		name: "old-disk-forgets-a-sideline", promise: check.Saved,
		mistake: "A replica rejoins with a map from before the order that its peer has settled.",
		edits:   []edit{{"raft/replica/rejoin.go", `j.held || r.lacksSideline()`, `j.held`}},
		test:    test{"raft/replica", "TestAnOldDiskLearnsASidelineBeforeItRejoins"},
	},
	{
		name: "sideline-settled-without-the-log", promise: check.Saved,
		mistake: "The third voter settles an order before it has what the other two committed.",
		edits:   []edit{{sidelineFile, ` || !r.holds(said.Last)`, ``}},
		test:    test{"raft/replica", "TestASidelineIsSettledOnlyWithTheWholeLog"},
	},
	{
		name: "sideline-settled-before-the-sync", promise: check.Saved,
		mistake: "A voter settles an order that a kill could make it forget.",
		edits:   []edit{{sidelineFile, `	return r.settling.synced`, `	return true`}},
		test:    test{"raft/replica", "TestASidelineIsSettledOnlyOnceBothHaveSynced"},
	},
	{
		name: "sidelined-node-rejoins-from-a-rejoining-voter", promise: check.Saved,
		mistake: "A sidelined node catches up from a voter whose own disk may be old.",
		edits:   []edit{{sidelineFile, ` && r.rejoin == nil && followsNone`, ` && followsNone`}},
		test:    test{"raft/replica", "TestASidelinedNodeNeedsAVoterThatIsNotRejoining"},
	},
	{
		name: "sidelined-node-rejoins-beside-a-learner", promise: check.Saved,
		mistake: "A sidelined node takes one voter's word, though a learner may have become the fourth.",
		edits:   []edit{{sidelineFile, ` && r.Learner == 0:`, `:`}},
		test:    test{"raft/replica", "TestASidelinedNodeNeedsBothVotersBesideALearner"},
	},
	{
		name: "ruling-outlives-its-generation", promise: check.Saved,
		mistake: "A store that turns out to be old rejoins by a ruling from before its new generation.",
		edits: []edit{{"node/sidelines.go", `	n.sidelines.ruling = nil
`, ``}},
		test: test{"node", "TestANewGenerationAsksForANewRuling"},
	},
	{
		name: "lift-comes-without-the-generation", promise: check.Saved,
		mistake: "A node hears that an order is lifted, but not of the store that has rejoined by it.",
		edits:   []edit{{"node/peers/generation.go", `if id != o.cfg.ID && id != to {`, `if false && id != to {`}},
		test:    test{"node", "TestWhoeverHearsOfALiftKnowsTheGenerationThatRejoinedByTheOrder"},
	},
}

package main

import "github.com/lanternway/lethe/internal/verify/check"

const (
	quorumFile = "wire/quorum.go"
	moveFile   = "raft/replica/move.go"
)

var swapBugs = []bug{
	{
		name: "moves-never-swap", promise: check.Available,
		mistake: "A move adds and drops one voter at a time, so one zone has half of them for a moment.",
		edits:   []edit{{moveFile, `fence >= memory.JointSwaps && `, `fence == 0 && `}},
		sign:    sign{"a zone has half of a group", "on its way to"},
	},
	{
		name: "swap-below-its-floor", promise: check.Saved,
		mistake: "A leader begins a swap in a log that store version 7 may still lead.",
		edits:   []edit{{moveFile, `fence >= memory.JointSwaps && `, ``}},
		test:    test{"raft/replica", "TestAMoveEndsThoughTheFloorRisesAtAnyStep"},
	},
	{
		name: "version-7-misreads-a-swap", promise: check.Saved,
		mistake: "A swap's entry has a form that store version 7 takes for a plain roster.",
		edits:   []edit{{"wire/swap.go", `c.From.HasTail() || c.To.HasTail()`, `c.To.HasTail()`}},
		test:    test{"wire", "TestStoreVersion7ReadsNoChangeOfRosterThatItWouldMisread"},
	},
	{
		name: "swap-follows-a-later-order", promise: check.Saved,
		mistake: "A swap ends in the voters of a later order, whose quorums need not meet its own.",
		edits:   []edit{{moveFile, `	case r.Swapping():`, `	case r.Swapping() && sameNodes(r.VotersAfter(), move.Voters):`}},
		test:    test{"raft/replica", "TestASwapOnlyGoesForward"},
	},
	{
		name: "swap-toward-the-dead", promise: check.Available,
		mistake: "A swap begins though most of the voters that it leads to have died.",
		edits:   []edit{{moveFile, `return r.mostAnswer(next.VotersAfter(), now)`, `return true`}},
		test:    test{"raft/replica", "TestNoSwapBeginsTowardVotersOfWhomMostHaveJustDied"},
	},
	{
		name: "swap-awaits-one-newcomer", promise: check.Available,
		mistake: "A swap begins once its first newcomer has caught up.",
		edits:   []edit{{moveFile, `return next.Votes(id) && !r.fit(`, `return id == r.Learner && next.Votes(id) && !r.fit(`}},
		test:    test{"raft/replica", "TestNoSwapBeginsUntilEveryNewcomerHasCaughtUp"},
	},
	{
		name: "swaps-lease-has-one-side", promise: check.Linearizable,
		mistake: "A leader's lease in a swap needs only most of the voters that it leads to.",
		edits:   []edit{{quorumFile, `min(reached, majorityTime(r.VotersBefore(), timeOf))`, `min(reached)`}},
		test:    test{"raft/replica", "TestASwapNeedsMostOfBothSides"},
	},
	{
		name: "swaps-quorum-has-one-side", promise: check.Available,
		mistake: "Nodes may be declared lost though a swap needs them, since only the voters that it leads to are counted.",
		edits:   []edit{{quorumFile, ` && (!r.Swapping() || HasMajority(r.VotersBefore(), counts))`, ``}},
		test:    test{"control/loss", "TestADeclarationCountsByTheQuorumsOfASwap"},
	},
	{
		name: "raft-hears-of-no-swap", promise: check.Saved,
		mistake: "A replica that starts amid a swap gives Raft only the voters that it leads to.",
		edits:   []edit{{"raft/raftlog/log.go", `	if roster.Swapping() {`, `	if false {`}},
		test:    test{"raft/replica", "TestASwapNeedsMostOfBothSides"},
	},
	{
		name: "header-forgets-a-swap", promise: check.Saved,
		mistake: "The disk keeps a swap's voters, but not who comes and who goes.",
		edits:   []edit{{"raft/raftlog/log.go", "\tl.Header.Roster.CodeTail(c)\n", ""}},
		test:    test{"raft/replica", "TestASwapNeedsMostOfBothSides"},
	},
	{
		name: "swap-from-three-spares-one", promise: check.Saved,
		mistake: "A rejoin does without one answer in a swap of five voters, though only three voted before it.",
		edits:   []edit{{quorumFile, `min(len(r.VotersBefore()), len(r.VotersAfter()))`, `len(r.Voters)`}},
		test:    test{"raft/replica", "TestARejoinInASwapFromThreeVotersSparesNobody"},
	},
	{
		name: "move-onto-an-evicted-node", promise: check.Available,
		mistake: "A move is ordered onto an old node in the very command whose raise evicts it.",
		edits:   []edit{{"control/eviction.go", `m.Evicted(command.Calls...)`, `m.Evicted()`}},
		test:    test{"control", "TestNoMoveIsOrderedOntoANodeThatARaiseWillStop"},
	},
	{
		name: "new-leader-crowds-a-zone", promise: check.Available,
		mistake: "A new control leader drains a node into another zone, since the rest of its own has yet to check in.",
		edits:   []edit{{"control/placement/mend.go", `p.NewLeader && `, `false && `}},
		test:    test{"control/placement", "TestANewLeaderCrowdsNoZoneForWantOfANodeThatItHasYetToHear"},
	},
	{
		name: "leader-sleeps-amid-a-swap", promise: check.Linearizable,
		mistake: "A leader sleeps amid a swap, and so serves by the leases of any majority.",
		edits:   []edit{{"raft/replica/sleep.go", `!r.AtRest()`, `r.Learner != 0`}},
		test:    test{"raft/replica", "TestNoReplicaSleepsAmidASwap"},
	},
	{
		name: "loss-ignores-a-logged-swap", promise: check.Available,
		mistake: "A node is declared lost that a swap needs, which the survivors have logged and will commit.",
		edits:   []edit{{"control/loss/majorities.go", `best.Logged.Version > committed.Version`, `best.Logged.Version == 0`}},
		test:    test{"node", "TestADeclarationSparesTheVotersOfASwapThatIsOnlyLogged"},
	},
	{
		name: "loss-ignores-a-silent-voters-log", promise: check.Available,
		mistake: "A node is declared lost that a swap needs, which a silent voter may have logged.",
		edits:   []edit{{"control/loss/majorities.go", `d.decided() || group.Move == nil`, `!d.decided() || group.Move == nil`}},
		test:    test{"control/loss", "TestADeclarationWaitsForASilentVoterThatMayHaveLoggedASwap"},
	},
	{
		name: "repair-ignores-a-logged-swap", promise: check.Available,
		mistake: "A repair is refused as needless for a shard whose lost nodes may not be declared either.",
		edits:   []edit{{"control/repair/plan.go", `!next.HasQuorum(p.survives)`, `!next.HasQuorum(wire.Besides(nil))`}},
		test:    test{"node", "TestAShardThatLosesEitherSideOfASwapIsRepaired"},
	},
}

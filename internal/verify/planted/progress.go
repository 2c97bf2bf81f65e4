package main

import "github.com/lanternway/lethe/internal/verify/check"

var slowCopy = test{"node", "TestASlowCopyFinishesThroughPurges"}

var progressBugs = []bug{
	{
		name: "log-limit-overtakes-a-copy", promise: check.Available,
		mistake: "A leader keeps its log to the usual length during a copy, so a slow newcomer needs one snapshot after another.",
		edits: []edit{{"node/upkeep/trim.go", `return log.Trim(short, r.group.TrimLimit())`, `return log.Trim(short, log.Applied())`},
			{"node/upkeep/trim.go", `min(r.group.Replica().Log().Applied(), r.group.TrimLimit())`, `r.group.Replica().Log().Applied()`}},
		test: slowCopy,
	},
	{
		name: "purge-overtakes-a-copy", promise: check.Available,
		mistake: "A leader's purge trims the entries that a newcomer has yet to get.",
		edits:   []edit{{"node/upkeep/purge.go", `!t.of.mayTrim(t.applied)`, `false`}},
		test:    slowCopy,
	},
	{
		name: "confirmation-overtakes-a-copy", promise: check.Available,
		mistake: "A follower's purge, once logged, trims the entries that a newcomer has yet to get.",
		edits:   []edit{{"node/upkeep/confirm_purge.go", `!r.mayTrim(claim.Trimmed)`, `false`}},
		test:    slowCopy,
	},
	{
		name: "log-kept-for-the-dead", promise: check.Available,
		mistake: "A newcomer that has died keeps the leader's log growing, and its purges waiting.",
		edits:   []edit{{"node/receivers.go", `&& !silent {`, `&& (!silent || true) {`}},
		test:    test{"node", "TestNoLogIsKeptForADeadNewcomer"},
	},
	{
		name: "bulk-outruns-a-follower", promise: check.Available,
		mistake: "Large batches go at the pace of a majority, and leave a slower follower ever further behind.",
		edits:   []edit{{"node/write/stages.go", `(*Write).pace,`, ``}},
		test:    test{"node", "TestABusyFollowerKeepsUpWithBulkWrites"},
	},
	{
		name: "put-waits-for-a-laggard", promise: check.Available,
		mistake: "Single puts and erases wait for a slow follower, as bulk work does.",
		edits:   []edit{{"node/admission.go", `!wire.Bulk(w.Ops)`, `false`}},
		test:    test{"node", "TestOneSlowFollowerHoldsUpNoForegroundWrite"},
	},
	{
		name: "laggard-loses-the-log", promise: check.Available,
		mistake: "A log stays short beside a voter that is briefly away, which then needs a snapshot.",
		edits:   []edit{{"node/upkeep/trim.go", `min(r.group.TrimLimit(), r.spareThrough(now))`, `r.group.TrimLimit()`}},
		test:    test{"node", "TestAVoterThatWasAwayCatchesUpFromTheLog"},
	},
	{
		name: "sick-node-leads-on", promise: check.Available,
		mistake: "A node with a slow link or processor keeps its shards.",
		edits:   []edit{{"raft/replica/health.go", `r.Health == Overworked || `, ``}},
		test:    test{"node", "TestASickNodeGivesUpItsShardsAndTakesThemBackSlowly"},
	},
	{
		name: "shard-goes-to-and-fro", promise: check.Available,
		mistake: "A frail leader passes its shard to a replica that a move is removing, which hands it back.",
		edits:   []edit{{"raft/replica/health.go", `r.Destined == nil || `, `true || `}},
		test:    test{"raft/replica", "TestAFrailLeaderPassesNoGroupToAReplicaThatIsLeaving"},
	},
	{
		name: "every-call-asks", promise: check.Available,
		mistake: "Each call that waits for a failover goes on asking all replicas.",
		edits:   []edit{{"session/call.go", `!c.mayAsk(g) || `, ``}},
		test:    test{"session", "TestCallsThatWaitForAFailoverDoNotAllAsk"},
	},
	{
		name: "follower-sheds", promise: check.Available,
		mistake: "A flooded follower says that it is overloaded, and not who leads.",
		edits:   []edit{{"node/request.go", `case follows:`, `case follows && shed == nil:`}},
		test:    test{"node", "TestAFloodedFollowerNamesTheLeaderWithoutItsLoop"},
	},
	{
		name: "election-is-lag", promise: check.Available,
		mistake: "The time that a group had no leader counts as its replicas' lag.",
		edits:   []edit{{"raft/replica/lag.go", `setAt += gap`, `setAt += 0`}},
		test:    test{"raft/replica", "TestTimeWithoutALeaderIsNoLag"},
	},
	{
		name: "halves-look-hot", promise: check.Available,
		mistake: "The planner compares means of requests over different spans.",
		edits:   []edit{{"control/placement/trends.go", `r.own / max(r.all, 1) * t.cluster.all`, `r.own`}},
		test:    test{"control/placement", "TestTrafficThatFollowsABulkLoadLeavesAnEvenClusterEven"},
	},
	{
		name: "all-are-sick", promise: check.Available,
		mistake: "A node judges its waits without its peers', so a slow cluster changes leaders in vain.",
		edits:   []edit{{"node/health/health.go", ` && wait >= sickTimes*usual`, ``}},
		test:    test{"node", "TestNoLeaderChangesWhereAllAreSlow"},
	},
	{
		name: "far-node-is-sick", promise: check.Available,
		mistake: "A node's distance from its peers counts as a slow link, so no release may go on.",
		edits:   []edit{{"node/health/peer.go", `tripPerDistance = 2`, `tripPerDistance = 0`}},
		test:    test{"node", "TestANodeThatIsFarAwayIsNotSick"},
	},
	{
		name: "hot-shard-goes-round", promise: check.Available,
		mistake: "A node soon takes again another's shard that has made it sick.",
		edits:   []edit{{"node/health/replicas.go", `r.shunnedUntil = now + longestProbation`, `r.shunnedUntil = now`}},
		test:    test{"node", "TestAShardThatSlowsAnyLeaderChangesHandsEverMoreSeldom"},
	},
	{
		name: "catching-up-holds-the-loop", promise: check.Available,
		mistake: "A node that is behind in many shards applies a batch of each at once, and leaves its other shards no core.",
		edits:   []edit{{"node/apply/apply.go", `case p.running < p.Jobs:`, `case true:`}},
		test:    test{"node", "TestShardsThatCatchUpTakeTurns"},
	},
	{
		name: "rekey-starves", promise: check.Available,
		mistake: "A re-key moves one small batch for each commit, however long commits queue.",
		edits:   []edit{{"node/upkeep/mover.go", `k.cfg.Pacer.RekeyRows(least, voters, m.ledBy(k.cfg.ID))`, `least`}},
		test:    test{"node", "TestARekeyKeepsItsShareOfASaturatedCluster"},
	},
	{
		name: "resting-rekey-holds-all-write-back", promise: check.Available,
		mistake: "While a re-key's rows wait to be written back, so do all others, though the tails are over their budget.",
		edits:   []edit{{"store/packed/writeback.go", `s.writeBack.wantsLong() || s.wantsRound()`, `s.writeBack.wantsLong() || !s.writeBack.resting && s.wantsRound()`}},
		test:    test{"store/packed", "TestMovedRowsMayWaitAlsoAfterTheirRekeyButNotPastTheBudget"},
	},
	{
		name: "sweep-starves", promise: check.Available,
		mistake: "A sweep deletes one small batch for each commit, however long commits queue.",
		edits:   []edit{{"node/upkeep/sweeper.go", `k.cfg.Pacer.Rows(admit.Sweep, urgency, shard.SweepRows, now)`, `shard.SweepRows`}},
		test:    test{"node", "TestASweepKeepsItsShareOfASaturatedCluster"},
	},
}

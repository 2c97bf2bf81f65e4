package main

import "github.com/lanternway/lethe/internal/verify/check"

var sleepsThroughWork = sign{"a shard slept through work", "sleeps, and has work"}

var sleeperBugs = []bug{
	{
		name: "new-view-wakes-nobody", promise: check.Available,
		mistake: "A shard sleeps on though the control group has an order for it.",
		edits:   []edit{{"node/view.go", `n.wakeAll()`, ``}},
		sign:    sleepsThroughWork,
	},
	{
		name: "sleeps-by-an-old-expiry", promise: check.Available,
		mistake: "A leader sleeps until the expiry that it knew of before its last puts.",
		edits:   []edit{{"node/upkeep/sweeper.go", `return r.sweeping.readAfter == r.group.Replica().Log().Applied()`, `return r.sweeping.readAfter != 0`}},
		sign:    sleepsThroughWork,
	},
	{
		name: "dead-run-wakes-nobody", promise: check.Available,
		mistake: "A shard sleeps on though a read has met a run of dead rows.",
		edits:   []edit{{"node/read.go", `s.replica.Wake()`, ``}},
		test:    test{"node", "TestARunOfDeadRowsWakesItsShard"},
	},
	{
		name: "sleeper-forgets-its-promise", promise: check.Linearizable,
		mistake: "A follower wakes without the promise that its node has made for it.",
		edits:   []edit{{"raft/replica/sleep.go", `r.takePromise(k)`, ``}},
		test:    test{"raft/replica", "TestAFollowerWakesWithThePromiseThatWasMadeForIt"},
	},
	{
		name: "any-answer-renews-all-sleepers", promise: check.Linearizable,
		mistake: "An answer renews the lease of a sleeping leader that it does not name.",
		edits:   []edit{{"raft/replica/sleepers.go", `k.led.wakeUnmarked()`, ``}},
		test:    test{"raft/replica", "TestOnlyAnAnswerThatNamesASleeperRenewsItsLease"},
	},
	{
		name: "silence-wakes-no-follower", promise: check.Available,
		mistake: "Followers sleep on while their leader's node is silent.",
		edits:   []edit{{"raft/replica/sleepers.go", `k.followed.wakeAll()`, ``}},
		test:    test{"raft/replica", "TestASleepingLeaderIsReplacedAsSoonAsOneThatIsAwake"},
	},
	{
		name: "report-is-sent-once", promise: check.Available,
		mistake: "A node takes a shard's report for delivered as soon as it is sent.",
		edits:   []edit{{"node/reports.go", `to.Serial = rs.serial`, `to.Serial = rs.serial; defer rs.acknowledged(&wire.Acknowledgement{Serial: rs.serial})`}},
		test:    test{"node", "TestAReportIsRepeatedUntilTheControlGroupHasIt"},
	},
}

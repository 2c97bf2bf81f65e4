package main

import "github.com/lanternway/lethe/internal/verify/check"

var (
	piledDigests = test{"node/upkeep", "TestDigestsThatComeFasterThanTheyEndDoNotPileUp"}
	paidScouts   = test{"node/apply", "TestOnlyWaitsForTheDevicePayForScouts"}
)

var starvedBugs = []bug{
	{
		name: "digests-pile-up", promise: check.Available,
		mistake: "A busy node begins every digest, and their snapshots fill its memory.",
		edits:   []edit{{"node/upkeep/digest.go", `k.hashing == maxDigests`, `false`}},
		test:    piledDigests,
	},
	{
		name: "digests-cease", promise: check.Available,
		mistake: "A digest that has ended keeps its place, so a node soon compares no more states.",
		edits:   []edit{{"node/upkeep/digest.go", `k.hashing--`, ``}},
		test:    piledDigests,
	},
	{
		name: "scouts-for-nothing", promise: check.Available,
		mistake: "A follower that lacks only CPU evaluates its entries twice.",
		edits:   []edit{{"node/apply/scout.go", `p.DiskWaits == nil`, `true`}},
		test:    paidScouts,
	},
	{
		name: "scouts-live-on-savings", promise: check.Available,
		mistake: "The cold reads of a node's start pay for scouts long after.",
		edits:   []edit{{"node/apply/scout.go", `min(earned-p.paid, mostSaved)`, `earned - p.paid`}},
		test:    paidScouts,
	},
	{
		name: "one-run-for-each-job", promise: check.Available,
		mistake: "A follower waits for a core twice for every few entries, and so never catches up.",
		edits:   []edit{{"node/apply/job.go", `!s.machine.Leads()`, `false`}},
		test:    test{"node/apply", "TestOnlyAFollowersJobGoesOnWithoutTheLoop"},
	},
	{
		name: "job-forgets-its-earlier-runs", promise: check.Saved,
		mistake: "The loop hears only of a job's last run, and applies the others again.",
		edits:   []edit{{"node/apply/job.go", `append(j.committed, j.run)`, `[]run{j.run}`}},
		test:    test{"node/apply", "TestSettleBetweenAJobsRunsHearsOfAllSoFar"},
	},
	{
		name: "owners-queue-fills-the-gate", promise: check.Available,
		mistake: "Writes that wait for their owner's erase keep their room in the log, and other owners out.",
		edits:   []edit{{"node/write/hold.go", `w.shard.gate.Leave(w, false)`, ``}},
		test:    test{"node/write", "TestAnOwnersQueueHoldsNoRoomAtTheGate"},
	},
	{
		name: "late-erase-takes-its-turn", promise: check.Available,
		mistake: "An erase whose caller has given up is still proved, so that the next one is late too.",
		edits:   []edit{{"node/write/hold.go", `w.IsLate(now)`, `false`}},
		test:    test{"node/write", "TestALateEraseHoldsUpNoWrite"},
	},
	{
		name: "collector-without-room", promise: check.Available,
		mistake: "A small node's heap is sized for calm, so under load it only collects garbage.",
		edits:   []edit{{"io/server/budget.go", `max(b.heap, busy, `, `max(b.heap, `}},
		test:    test{"io/server", "TestAnOverloadedNodesCollectorStillPauses"},
	},
}

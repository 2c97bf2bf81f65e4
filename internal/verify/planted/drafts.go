package main

import "github.com/lanternway/lethe/internal/verify/check"

// Entries that are evaluated in memory, or off the loop.
var draftBugs = []bug{
	{
		name: "settle-forgets-a-commit", promise: check.Linearizable,
		mistake: "A snapshot is taken after a job has committed, and labelled as if it had not.",
		edits:   []edit{{"node/apply/job.go", `return j.committed`, `return false`}},
		test:    test{"node/apply", "TestSettleLeavesNothingUnheardOfInTheStore"},
	},
	{
		name: "overtaken-job-commits", promise: check.Linearizable,
		mistake: "A job that the loop has given up on commits its entries a second time.",
		edits:   []edit{{"node/apply/job.go", `j.cancelled.Store(true)`, ``}},
		test:    test{"node/apply", "TestTheLoopOvertakesAJobThatHangs"},
	},
	{
		name: "slow-job-is-thrown-away", promise: check.Available,
		mistake: "A slow job goes on until the loop gives it up, so its shard applies one entry a second.",
		edits:   []edit{{"node/apply/job.go", ` && p.Loop.Now()-began < longestJob`, ``}},
		test:    test{"node/apply", "TestASlowJobCommitsBeforeItIsOvertaken"},
	},
	{
		name: "batch-reads-inside-a-run", promise: check.Linearizable,
		mistake: "A batch that reads shares a commit with other writes, so there is no state just before it.",
		edits:   []edit{{"node/apply/apply.go", `s.machine.Watched(raw.GetTerm(), proposal)`, `proposal == 0`}},
		test:    test{"node/apply", "TestAWatchedEntryHasACommitOfItsOwn"},
	},
	{
		name: "repeat-refused-for-room", promise: check.Linearizable,
		mistake: "A write is asked for room before it is screened, so one that has applied is refused.",
		edits:   []edit{{"node/write/stages.go", `(*Write).screen,`, `(*Write).admit, (*Write).screen,`}},
		test:    test{"node/write", "TestARepeatIsNeverRefusedForRoom"},
	},
	{
		name: "batch-pins-nothing", promise: check.Linearizable,
		mistake: "A batch keeps no segment, so write-back removes what it is about to read.",
		edits:   []edit{{"store/packed/draft.go", `if !b.memoryOnly && !b.pinned {`, `if false {`}},
		test:    test{"store/packed", "TestASoundDraftHasReadRight"},
	},
	{
		name: "batch-pins-only-old-segments", promise: check.Available,
		mistake: "A batch keeps no segment that began after it, though it reads the latest roots.",
		edits:   []edit{{"store/packed/retired.go", `newest: math.MaxUint32`, `newest: min(r.newest, math.MaxUint32)`}},
		test:    test{"store/packed", "TestLongBatchesOnARealStoreBesideWriteBacks"},
	},
	{
		name: "long-batch-reads-a-stale-root", promise: check.Gone,
		mistake: "A long batch misses the commits that have yet to reach Pebble.",
		edits:   []edit{{"io/disk/batch.go", `return s.getFiltered(hash, key)`, "if len(b.writes.list) > 2048 {\n\t\treturn s.get(key)\n\t}\n\treturn s.getFiltered(hash, key)"}},
		test:    test{"io/disk", "TestALongBatchReadsACommitThatHasYetToReachPebble"},
	},
	{
		name: "cancelled-job-reads-on", promise: check.Available,
		mistake: "A job that was called off goes on reading, while a snapshot replaces its shard.",
		edits:   []edit{{"node/apply/view.go", `return !v.outdated.Load()`, `return true`}},
		test:    test{"node/apply", "TestNeitherAJobNorItsScoutsReadOnceTheShardHasSettled"},
	},
	{
		name: "idle-shard-keeps-a-place", promise: check.Available,
		mistake: "A shard that has applied its entries on the loop stays in the line, and keeps the place that it is given.",
		edits:   []edit{{"node/apply/apply.go", `s.queue(forPlace)`, `s.queue(forPlace || s.inLine)`}},
		test:    test{"node/apply", "TestAShardThatHasAppliedOnTheLoopGetsNoPlace"},
	},
	{
		name: "draft-misses-unnoticed", promise: check.Linearizable,
		mistake: "An entry applies as if what memory lacks did not exist.",
		edits:   []edit{{"store/packed/draft.go", "{}, false\n\treturn !b.source.missed", "{}, false\n\treturn true"}},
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

package main

import "github.com/lanternway/lethe/internal/verify/check"

// What only the operator can know, and a restore or an import assumes.
var questionBugs = []bug{
	{
		name: "stale-target-is-restored", promise: check.Gone,
		mistake: "A restore does not ask when the cluster of a silent target was lost.",
		edits:   []edit{{"backup/questions.go", `if agrees(present) {`, `if lostAt == 0 {`}},
		test:    test{"node", "TestNoEraseIsUndoneThoughAllRunningNodesSeeOneClone"},
	},
	{
		name: "late-time-of-loss-passes", promise: check.Gone,
		mistake: "A restore takes a time of loss that is a minute after the target's last write.",
		edits:   []edit{{"backup/questions.go", `case agrees(lostAt):`, `case lostAt.Sub(written).Abs() <= time.Minute:`}},
		test:    test{"node", "TestNoEraseIsUndoneJustAfterAllRunningNodesSawOneClone"},
	},
	{
		name: "early-ends-go-unasked", promise: check.Saved,
		mistake: "A restore leaves out in silence what store floor 5 shortened and extended again.",
		edits:   []edit{{"backup/questions.go", `count <= accepted`, `count <= accepted+2`}},
		test:    test{"store/shard", "TestARestoreAsksBeforeItEndsWhatFloor5MayHaveExtended"},
	},
	{
		name: "undated-policy-goes-unasked", promise: check.Gone,
		mistake: "A restore takes a policy of store version 2 for newer than every re-key.",
		edits:   []edit{{"backup/questions.go", `if setLast.InDoubt() {`, `if setLast.InDoubt() && false {`}},
		test:    test{"store/shard", "TestARestoreAsksWhetherAPolicyOfVersion2Follows"},
	},
	{
		name: "policy-ignores-its-answer", promise: check.Gone,
		mistake: "A restored policy lets go of the memories that the operator has said it follows.",
		edits:   []edit{{"control/legacy_policies.go", `slices.Contains(m.answers().Follows, ns)`, `false`}},
		test:    test{"control", "TestARestoredPolicyReachesAsFarAsTheOperatorSays"},
	},
	{
		name: "old-line-goes-unasked", promise: check.Gone,
		mistake: "An import takes a line from before the end of store floor 5 without asking.",
		edits:   []edit{{"store/shard/imports/legacy_untraced.go", `if until == 0 ||`, `if until >= 0 ||`}},
		test:    test{"store/shard", "TestNoThreadThatEndedAtFloor5ComesBackUnasked"},
	},
	{
		name: "import-forgets-floor-5", promise: check.Gone,
		mistake: "A cluster that store version 6 raised takes older lines without asking.",
		edits:   []edit{{"store/shard/untraced.go", `max(order.LeftFloor5, `, `max(0, `}},
		test:    test{"store/shard", "TestAnImportAsksAboutWhatIsOlderThanTheEndOfFloor5"},
	},
	{
		name: "restore-forgets-untraced-imports", promise: check.Gone,
		mistake: "A restored cluster takes older lines without asking.",
		edits:   []edit{{"store/shard/backup.go", "		r.UntracedUntil = plan.UntracedUntil\n", ""}},
		test:    test{"store/shard", "TestARestoredClusterAsksAboutImportsThatItCannotTrace"},
	},
}

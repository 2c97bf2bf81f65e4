package main

import "github.com/lanternway/lethe/internal/verify/check"

// What a backup target promises of erases, in a restore and before.
var restoreBugs = []bug{
	{
		name: "lost-mark-undoes-an-erase", promise: check.Gone,
		mistake: "A restore takes a final run without its mark only as far as it has the writes before it.",
		edits:   []edit{{"backup/unmarked.go", `mark = r.last`, `_ = r.last`}},
		sign:    sign{"an erase that a lost mark undoes", "a lost mark undoes"},
	},
	{
		name: "early-run-is-final", promise: check.Saved,
		mistake: "Notes that go ahead of their owner's writes say that they are final.",
		edits:   []edit{{"backup/journal.go", `s.putRun(b, !s.Early)`, `s.putRun(b, true)`}},
		test:    test{"node", "TestARestoreHasAMovedMemoryWheneverTheClusterIsLost"},
	},
	{
		name: "longer-retention-reaches-back", promise: check.Gone,
		mistake: "The prune goes by the present retention, whichever a backup was taken under.",
		edits:   []edit{{"control/backups.go", `b.retentionOf(kept.Time)`, `b.Target.Retention()`}},
		sign:    sign{"a backup outlasted its retention", "outlasts its retention"},
	},
	{
		name: "longer-schedule-keeps-the-last-backup", promise: check.Gone,
		mistake: "No backup comes in time to replace one that has a former retention.",
		edits:   []edit{{"control/retention.go", `min(every, retention/2)`, `max(every, retention/2)`}},
		test:    test{"control", "TestEachBackupKeepsTheShortestRetentionSinceItWasTaken"},
	},
	{
		name: "repeat-shows-the-exact-epoch", promise: check.Linearizable,
		mistake: "A write's outcome is stored without the epoch that its reply leaves out.",
		edits:   []edit{{"store/shard/write.go", `response.Unshipped = st.look.Unshipped`, `defer func() { response.Unshipped = st.look.Unshipped }()`}},
		test:    test{"node", "TestKeyedWritesAreServedWhileTheTargetLacksTheirOwnersErase"},
	},
	{
		name: "unlogged-shipment-confirms", promise: check.Linearizable,
		mistake: "A former leader confirms an erase whose shipment no log has.",
		edits:   []edit{{"node/evidence/await.go", `a.number > s.shard.State().Journal().Shipped`, `s.logging && a.number > s.shard.State().Journal().Shipped`}},
		test:    test{"node", "TestTheNextLeaderShowsTheEpochOfAConfirmedEraseThoughMailIsLost"},
	},
	{
		name: "prune-leaves-its-deadline", promise: check.Gone,
		mistake: "A restore gives a pruned record the deadline that its thread had at the prune.",
		edits:   []edit{{"store/shard/prune.go", `fields[memory.EmptiedField] != nil`, `false`}},
		test:    test{"store/shard", "TestARestoreThatLacksAPruneGoesByTheThreadsDeadline"},
	},
	{
		name: "emptied-record-goes-before-its-backup", promise: check.Gone,
		mistake: "A pruned record leaves a shortened thread, so a later delete of its run finds nothing to erase.",
		edits:   []edit{{"store/shard/prune.go", `replaced.CutAt() != 0`, `false`}},
		test:    test{"store/shard", "TestAnEmptiedRecordLastsAsLongAsARestoreWouldKeepItsContent"},
	},
	{
		name: "prune-beside-a-renewal-shortens", promise: check.Saved,
		mistake: "A prune has listed its thread before a renewal, and a restore ends the backed-up checkpoint at that deadline.",
		edits:   []edit{{"store/shard/prune.go", `min(own, replaced.CutAt().Add(replaced.TTL()))`, `own`}},
		test:    test{"store/shard", "TestARenewalDuringAPruneEndsNoPartOfARestoredThread"},
	},
	{
		name: "any-put-passes-for-a-prune", promise: check.Gone,
		mistake: "A put that takes a record out of a conversation on purpose leaves no evidence.",
		edits:   []edit{{"store/shard/prune.go", `fields[memory.EmptiedField] != nil`, `true`}},
		test:    test{"store/shard", "TestARestoreThatLacksAPruneGoesByTheThreadsDeadline"},
	},
}

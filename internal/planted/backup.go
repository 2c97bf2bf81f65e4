package main

import "github.com/lanternway/lethe/internal/check"

var (
	undone  = sign{"a restore undid a confirmation", "restore: the acknowledged"}
	unruled = sign{"a restore fell behind the rules", "restore: it has the rules"}
	revived = sign{"a restore revived a record", " revives revision"}
)

var backupBugs = []bug{
	{
		name: "restore-skips-evidence", promise: check.Gone,
		mistake: "A restore loads a backup's rows without holding them against the evidence.",
		edits: []edit{{"backup/prove.go",
			`case h.erased(record, c):`,
			`case false:`}},
		test: test{"drill", "TestDisaster"},
	},
	{
		name: "erase-confirmed-before-its-evidence", promise: check.Gone,
		mistake: "An erase is acknowledged while its evidence is on the way to the backup target.",
		edits: []edit{{"node/write.go",
			`if note := w.note; note != 0 {`,
			`if note := w.note; false {`}},
		sign: undone,
	},
	{
		name: "repeat-confirmed-before-its-evidence", promise: check.Gone,
		mistake: "The repeat of an erase does not wait for the evidence of the first attempt.",
		edits: []edit{{"shard/write.go",
			`outcome.Note = st.work.Journal.noteBehind(req)`,
			``}},
		sign: undone,
	},
	{
		name: "child-ships-before-its-parent", promise: check.Gone,
		mistake: "A split's child confirms an erase before a restore could learn of the split.",
		edits: []edit{{"backup/journal.go",
			`if s.Shipped == 0 && s.Parent.Shard != 0 {`,
			`if false {`}},
		test: test{"shard", "TestEvidenceFollowsASplit"},
	},
	{
		name: "rules-confirmed-before-their-evidence", promise: check.Fenced,
		mistake: "A floor, a policy or a commit is confirmed before the backup target has it.",
		edits: []edit{{"shard/journal.go",
			`if held := j.Held; held != nil {`,
			`if held := j.Held; false {`}},
		sign: unruled,
	},
	{
		name: "shortened-deadline-leaves-no-evidence", promise: check.Gone,
		mistake: "A restore gives a record back the lifetime that it had in the backup.",
		edits: []edit{{"shard/put.go",
			`w.noteDeadline(live, record.ExpiresAt)`,
			``}},
		sign: revived,
	},
	{
		name: "restore-checks-one-name", promise: check.Gone,
		mistake: "A restore misses an erase by another name than the row has in the backup.",
		edits: []edit{{"backup/prove.go",
			`c.rules.Names.Reaching(record.Name, record.Lineage)`,
			`append(c.rules.Names.Reaching(record.Name, record.Lineage)[len(c.rules.Names.Aliases(record.Name)):], record.Name)`}},
		sign: revived,
	},
	{
		name: "restore-ignores-a-lost-tail", promise: check.Gone,
		mistake: "Evidence without a hole counts as complete, though its end is missing.",
		edits: []edit{{"backup/evidence.go",
			`end := marks[len(marks)-1].last; have < end {`,
			`end := marks[len(marks)-1].last; false {`}},
		test: test{"shard", "TestAnyLossAtTheTargetIsRefusedByName"},
	},
	{
		name: "restore-repeats-revisions", promise: check.Linearizable,
		mistake: "A restored owner counts on from the backup, and gives out lost revisions again.",
		edits: []edit{{"shard/backup.go",
			`plan.Places, uint64(st.time), plan.Renames`,
			`plan.Places, 0, plan.Renames`}},
		test: test{"shard", "TestRestoreLowersNoCounter"},
	},
}

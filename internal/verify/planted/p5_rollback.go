package main

import "github.com/lanternway/lethe/internal/verify/check"

// trustQuarantine has a rollback put back the quarantined rows that meet a
// condition, and keeps them from being deleted with their records.
func trustQuarantine(when string) []edit {
	return []edit{
		{"store/barrier/write.go",
			`o.Release(kept, why)`,
			`if !(` + when + `) { o.Release(kept, why) }`},
		{"store/barrier/quarantine.go",
			`// Release deletes`,
			`func (o *Owner) Restore(kept Row) {
				if newer := o.Named(kept.name, 0); newer != nil {
					o.Delete(newer, Alive)
				}
				kept.flags, kept.movedAt = kept.flags&^hasEmbedding, o.Now
				o.schedule(&kept, kept.deadline)
				o.link(&kept)
			}
			// Release deletes`},
		{"store/migrate/rollback.go",
			`o.Release(kept, fate)`,
			`o.Release(kept, fate); o.Restore(*kept)`},
	}
}

var rollbackBugs = []bug{
	{
		name: "rollback-restores-erased", promise: check.ProvenRollback,
		mistake: "A rollback puts back from quarantine a row that was erased during the migration.",
		edits:   trustQuarantine("why == Erased"),
	},
	{
		name: "rollback-restores-old-revision", promise: check.ProvenRollback,
		mistake: "A rollback puts back a row that was overwritten during the migration.",
		edits:   trustQuarantine("why == Replaced"),
	},
	{
		name: "rollback-drops-new-writes", promise: check.ProvenRollback,
		mistake: "A rollback deletes the rows that were written during the migration.",
		edits: []edit{{"store/migrate/rollback.go",
			`case fate != barrier.Alive:`,
			`case fate != barrier.Alive || p.mapping.Side(live.Name()) == rekey.New && o.Quarantined(row.Revision()) == nil:`}},
	},
	{
		name: "writes-land-behind-restore", promise: check.ProvenRollback,
		mistake: "Writes still go to the new names while the rows are being restored.",
		edits: []edit{{"store/migrate/migrate.go",
			`if r.Phase == wire.Restore {`,
			`if false {`}},
	},
	{
		name: "rollback-despite-fence", promise: check.ProvenRollback,
		mistake: "A migration is rolled back after the versions that need its old names were fenced.",
		edits: []edit{{"control/migration_calls.go",
			`case fence >= g.Order.Version && !g.Order.DryRun:`,
			`case false:`}},
	},
	{
		name: "audit-ignores-gap", promise: check.ProvenRollback,
		mistake: "A rollback goes ahead though an erase has no evidence.",
		edits: []edit{{"store/migrate/rollback.go",
			`if evidence.Missing != 0 && p.Gap == nil {`,
			`if false {`}},
		test: test{"store/shard", "TestRollbackIsRefusedWithoutEvidence"},
	},
	{
		name: "restore-ignores-evidence", promise: check.ProvenRollback,
		mistake: "A rollback trusts that each erase did its work.",
		edits: []edit{{"store/migrate/rollback.go",
			`fate == barrier.Alive && evidence.Found > 0 &&`,
			`false &&`}},
		test: test{"store/shard", "TestEvidenceAloneLeavesOutAnErasedRow"},
	},
}

package main

import "github.com/lanternway/lethe/internal/verify/check"

// keepCopies keeps the moved rows that are deleted for some reason, and has a rollback put them back.
func keepCopies(when string) []edit {
	return []edit{
		{"store/barrier/stub.go", // which has no value to keep
			`const namesOthers = derived | shares`,
			`const namesOthers = derived | shares | rekeyed`},
		{"store/barrier/move.go",
			`o.leftOut.count(fate)`,
			`o.leftOut.count(fate)
			if kept := *row; ` + when + ` && row.flags&(valueApart|derived|shares) == 0 {
				kept.name, _ = open.Twin(row.name)
				kept.inline, _ = open.Value(row.inline, rekey.Old)
				kept.flags &^= hasEmbedding
				Live{owner: o, row: &kept}.Quarantine()
			}`},
		{"store/barrier/move.go",
			`func (o *Owner) CountLapsed() {`,
			`func (o *Owner) CountLapsed() {
				for kept := range o.Quarantine(Newest) {
					o.Release(kept, Alive)
					if newer := o.Named(kept.name, 0); newer != nil {
						o.Delete(newer, Alive)
					}
					o.schedule(kept, kept.deadline)
					o.store(kept)
					o.link(kept)
				}`},
	}
}

var rollbackBugs = []bug{
	{
		name: "rollback-restores-erased", promise: check.ProvenRollback,
		mistake: "A rollback puts back a row that was erased during the migration.",
		edits:   keepCopies("fate == Erased"),
	},
	{
		name: "rollback-restores-old-revision", promise: check.ProvenRollback,
		mistake: "A rollback puts back a row that was overwritten during the migration.",
		edits:   keepCopies("fate == Replaced"),
	},
	{
		name: "rollback-drops-new-writes", promise: check.ProvenRollback,
		mistake: "A rollback deletes the rows that were written during the migration.",
		edits: []edit{{"store/migrate/rollback.go",
			`row); fate != barrier.Alive {`,
			`row); fate != barrier.Alive || p.mapping.Side(live.Name()) == rekey.New && live.MovedAt() == 0 {`}},
	},
	{
		name: "rollback-trusts-quarantine", promise: check.ProvenRollback,
		mistake: "The rollback of a migration from below store floor 5 puts back the copies that belong to no record.",
		edits: []edit{{"store/migrate/frozen_quarantine.go",
			`_, fate := prove(o, evidence, kept)`,
			`old, fate := o.Judge(kept); if fate == barrier.Alive { old.Rename(old.Name(), old.Value()) }`}},
		test: test{"store/shard", "TestPlantedQuarantineIsLeftOut"},
	},
	{
		name: "commit-leaves-quarantine", promise: check.Gone,
		mistake: "A migration from below store floor 5 forgets its copies once the floor has risen.",
		edits: []edit{{"store/migrate/migrate.go",
			`r.Seq, r.Step, r.Phase, r.DryRun =`,
			`r.Copyless = fence >= memory.PlainVersion; r.Seq, r.Step, r.Phase, r.DryRun =`}},
		test: test{"store/shard", "TestAMigrationKeepsTheFormThatItBeganIn"},
	},
	{
		name: "writes-land-behind-restore", promise: check.ProvenRollback,
		mistake: "Writes still go to the new names while the rows are being restored.",
		edits: []edit{{"store/migrate/migrate.go",
			`if r.Phase == wire.Restore {`,
			`if false {`}},
		test: test{"store/shard", "TestAWriteBehindTheRestoreGetsItsOldName"},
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
		name: "proof-shared-with-older-rows", promise: check.ProvenRollback,
		mistake: "A row that was written after its namespace's erase vouches for those from before it.",
		edits:   []edit{{"store/barrier/proof.go", `found && other.written <= written`, `found`}},
		test:    test{"store/shard", "TestRowsThatShareAProofAreEachHeldToTheEvidence"},
	},
	{
		name: "shared-proof-skips-former-keys", promise: check.ProvenRollback,
		mistake: "A row whose neighbour has passed is asked about only under its stored name.",
		edits:   []edit{{"store/barrier/proof.go", `name.Namespace, live.Key`, `live.Namespace, live.Key`}},
		test:    test{"store/shard", "TestRowsThatShareAProofAreEachHeldToTheEvidence"},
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

package shard

import (
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// A migrateBatch is the body of a MigrateEntry. One that does not start where
// the step stands is a repeat, and does nothing.
type migrateBatch struct {
	Step uint64         `json:"step"`
	From barrier.Cursor `json:"from"`
	Rows int            `json:"rows"`
}

// NextMigrate returns the entry for the next batch of the migration's current
// step, of at most this many rows, or nil if the step is done.
func (s *State) NextMigrate(rows int) *wire.Entry {
	run := &s.work.Migration
	if !run.Running() {
		return nil
	}
	return wire.JSONEntry(wire.MigrateEntry, migrateBatch{run.Step, run.Cursor, max(rows, 1)})
}

// MovesRows reports whether a migration is rewriting the shard's rows, in either direction.
func (s *State) MovesRows() bool {
	run := &s.work.Migration
	return run.Running() && (run.Phase == wire.Move || run.Phase == wire.Restore)
}

func (st *step) beginPhase(order *wire.MigrationOrder) error {
	run := &st.work.Migration
	if run.Disputes(order) {
		return fmt.Errorf("%w: it lacks the evidence of an erase that its leader has, at epoch %d of place %s", kv.ErrCorrupt, run.Gap.Epoch, run.Gap.Place)
	}
	if !run.Accepts(order) {
		return nil
	}
	if order.Seq != run.Seq {
		run.Begin(order, st.StoreFence())
		return st.amend(func(r *rules.Rules) { r.TakeMigration(order) })
	}
	before := run.Names()
	run.Begin(order, st.StoreFence())
	return st.switchNames(before)
}

func (st *step) migrate(batch *migrateBatch, outcome *Outcome) error {
	run := &st.work.Migration
	if !run.Running() || batch.Step != run.Step || batch.From != run.Cursor {
		return nil
	}
	before, v := run.Names(), st.editInPassing()
	st.batch.Passing()
	v.Allow(batch.Rows)
	run.Batch(v, st.rules.Mapping(), st.strict())
	outcome.Rows = v.Worked()
	if err := st.settle(v); err != nil {
		return err
	}
	return st.switchNames(before)
}

// switchNames brings the history up to date if the migration has just
// activated its new names, or retired one side.
func (st *step) switchNames(before wire.RenameState) error {
	names := st.work.Migration.Names()
	if names == before {
		return nil
	}
	return st.amend(func(r *rules.Rules) {
		earlier := r.Renames
		if before != "" {
			earlier = earlier[:len(earlier)-1]
		}
		if names != wire.NewNames && len(r.Policies) > 0 {
			// Records gain or lose names, so a policy may come to cover other
			// rows than it has so far.
			st.endPolicies(r, func(barrier.Policy) bool { return true })
			r.Policies = st.datePolicies(r.Policies, nil)
		}
		if r.Mapping().RenamesOwners() {
			r.RenameOwners(st.time)
		}
		r.Renames = append(slices.Clip(earlier), wire.Rename{Migration: *r.Migration, State: names, Vetted: r.Vetted, KeepsClosings: r.KeepsClosings})
	})
}

// openMigration counts the migration whose names are both live, or is zero.
func (s *State) openMigration() uint64 {
	if !s.work.Migration.Open() {
		return 0
	}
	return s.work.Migration.Seq
}

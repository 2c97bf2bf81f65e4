// Package migrate runs the phases of a migration on one shard.
//
// Each phase is a pass over the shard's owners in bounded batches, one for each
// log entry. Requests run between the batches, so a pass relies on two rules of
// package shard: writes keep to what Check has verified, and they are stored in
// the layout that the pass is moving toward.
package migrate

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A Run is how far a shard has come with its latest migration. The zero Run
// comes before the first.
type Run struct {
	wire.Progress
	Phase  wire.Phase     `json:"phase"`
	DryRun bool           `json:"dry_run"`
	Cursor barrier.Cursor `json:"cursor"`
	// Copyless says that the migration began at store floor 5 or later, and so keeps no copies of the rows that it moves.
	Copyless bool `json:"copyless,omitzero"`
}

// Accepts reports whether the order is news, and may follow what has been done.
// The shard checks this itself because a phase out of turn would lose rows.
func (r *Run) Accepts(order *wire.MigrationOrder) bool {
	if order.Step <= r.Step {
		return false
	}
	if order.Seq != r.Seq {
		finished := !r.Open() && (r.Phase != wire.Commit || r.Done)
		return order.Seq > r.Seq && finished && (order.Phase == wire.Check || order.Phase == wire.Abandon)
	}
	if order.Collided && r.objects() {
		return order.Phase == wire.Audit || order.Phase == wire.Restore
	}
	switch order.Phase {
	case wire.Abandon:
		return r.Phase == wire.Check
	case wire.Move, wire.Audit:
		return r.Phase == wire.Move || r.Phase == wire.Audit || r.Ready()
	case wire.Commit:
		return r.Phase == wire.Move && r.Done
	case wire.Restore:
		return r.Phase == wire.Audit && r.Done && r.Gap == nil
	default:
		return false
	}
}

// Disputes reports whether only this replica's gap stands against an order. A leader that had it too would not have logged that.
func (r *Run) Disputes(order *wire.MigrationOrder) bool {
	whole := *r
	whole.Gap = nil
	return whole.Accepts(order) && !r.Accepts(order)
}

// Begin starts the step of an order that the Run accepts.
func (r *Run) Begin(order *wire.MigrationOrder, fence memory.Version) {
	if order.Collided && order.Seq == r.Seq && r.objects() { // it has nothing to audit or to restore
		if r.Step = order.Step; order.Phase == wire.Restore {
			r.Phase, r.Collisions, r.Collision = wire.Restore, 0, nil
		}
		return
	}
	if order.Seq != r.Seq {
		*r = Run{Copyless: fence >= memory.PlainVersion}
	}
	r.Seq, r.Step, r.Phase, r.DryRun = order.Seq, order.Step, order.Phase, order.DryRun
	r.Cursor, r.Gap, r.Done = barrier.Cursor{}, nil, order.Phase == wire.Abandon || order.Phase == wire.Commit && r.Copyless
	if order.Phase == wire.Audit {
		r.EpochsAudited = 0
	}
}

// Running reports whether the step has batches left.
func (r *Run) Running() bool { return r.Step > 0 && !r.Done }

// Closed reports whether the new names are closed, and not yet active.
func (r *Run) Closed() bool { return r.Phase == wire.Check && !r.DryRun }

// Ready reports whether this shard has no objection to activating the new
// names. From then on another shard may have done so.
func (r *Run) Ready() bool { return r.Closed() && r.Done && r.Collisions == 0 }

func (r *Run) objects() bool { return r.Closed() && r.Done && r.Collisions > 0 }

// Open reports whether both names are live.
func (r *Run) Open() bool { return r.Names() == wire.BothNames }

// Names says which names are in use, or is empty if the migration has never
// been active.
func (r *Run) Names() wire.RenameState {
	switch {
	case r.Phase == wire.Commit:
		return wire.NewNames
	case r.Phase == wire.Restore && r.Done:
		return wire.OldNames
	case r.Phase == wire.Move, r.Phase == wire.Audit, r.Phase == wire.Restore:
		return wire.BothNames
	}
	return ""
}

// Toward is the layout that writes are stored in while both names are live.
func (r *Run) Toward() rekey.Side {
	if r.Phase == wire.Restore {
		return rekey.Old
	}
	return rekey.New
}

// Batch runs the next batch of the step, within the View's allowance. Strict is
// set from store version 3 on.
func (r *Run) Batch(v *barrier.View, mapping *rekey.Mapping, strict bool) {
	p := &pass{Run: r, mapping: mapping, strict: strict, reach: r.reachOfMove(v, mapping)}
	visit := p.check
	switch r.Phase {
	case wire.Move:
		visit = p.move
	case wire.Commit:
		visit = dropQuarantine
	case wire.Audit:
		visit = p.audit
	case wire.Restore:
		visit = p.restore
	case wire.Check:
		p.reach = r.reachOfCheck(v, mapping)
	case wire.Abandon:
	}
	r.Done = v.Pass(&r.Cursor, visit)
}

// A pass has one method for each phase, which visits one owner.
type pass struct {
	*Run
	mapping *rekey.Mapping
	strict  bool
	reach   reach
	threads *rekey.Threads // for the check
	twins   rekey.Twins
	mapped  []byte // the latest value that was put into its other layout
}

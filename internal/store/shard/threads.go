package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// checkKey applies a CheckKey.
func (w *writing) checkKey(op *wire.Op, result *wire.Result) *memory.Error {
	name := w.req.NameOf(op)
	if err := w.rules.CheckName(name); err != nil {
		return err
	}
	if live, alive := w.owner.Alive(name); alive {
		result.Revision, result.ExpiresAt = live.Revision(), live.Header().ExpiresAt
	} else if op.IfRevision == nil {
		return memory.Errorf(memory.NotFound, "the check found no live record; read again and redo the work")
	}
	return checkRevision(op, result.Revision)
}

// expiresWith returns the origin of the namespace whose lifetime a put shares, or nil.
func (w *writing) expiresWith(op *wire.Op) *memory.Namespace {
	if op.ExpiresWith == nil {
		return nil
	}
	return new(w.owner.Names.OriginOfLifetime(w.req.NameOf(op), *op.ExpiresWith))
}

// noteLifetime leaves evidence of the shared deadline that a write has resulted in, which for an
// older line is not the one that it asked for. Former is the live record that it replaced, if any.
func (w *writing) noteLifetime(op *wire.Op, origin memory.Namespace, before memory.Time, former barrier.Live) {
	o := w.owner
	deadline := o.SharedDeadline(origin)
	if former != (barrier.Live{}) {
		w.notes.Deadline(former, deadline)
		if had := former.ExpiresWith(); had != nil && *had == origin {
			before = former.OwnDeadline() // the lifetime went with it, if it was the only row
		}
	}
	shortens, copies := deadline < before, op.Line != nil && op.Line.Copies()
	if !shortens && !copies {
		return
	}
	scope := o.LifetimeScope(o.Place(), origin)
	if shortens {
		w.notes.Lifetime(scope, deadline)
	}
	w.evidence().MoveLifetime(w.batch, w.time, op, scope)
}

package shard

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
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

// noteShortened leaves evidence if a write has brought a shared deadline forward: for
// restores, and for imports of what has been here before.
func (w *writing) noteShortened(op *wire.Op, origin memory.Namespace, before memory.Time) {
	o := w.owner
	deadline := o.SharedDeadline(origin)
	if deadline >= before {
		return
	}
	scope := o.LifetimeScope(o.Place(), origin)
	w.notes.Lifetime(scope, deadline)
	if (op.Line == nil || !op.Line.Copies()) && w.batch.Get(layout.Imports(o.Place())) != nil {
		w.batch.Set(layout.Imported(o.Place(), scope), codec.Append(nil, &erase.Imported{UpdatedAt: w.time - 1}))
	}
}

package imports

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// This is the evidence of a shared lifetime in store version 5: UpdatedAt is just before a write here last shortened it, and
// RenewedAt is that of the latest line that it has followed.

// MoveLifetime is for the put of a copy, and for any other write that has shortened the lifetime.
func (e Evidence) MoveLifetime(b kv.Batch, now memory.Time, op *wire.Op, scope memory.Hash) {
	if e.rules.StoreFence() >= memory.WholeVersion || b.Get(layout.Imports(e.owner.Place())) == nil {
		return
	}
	known := cmp.Or(e.importedAs(scope), new(erase.Imported))
	switch line := op.Line; {
	case line == nil || !line.Copies():
		known.UpdatedAt = now - 1
	case refreshedAt(line) > known.RenewedAt:
		known.Sequel = erase.Sequel{Fate: erase.LeftAlone, RenewedAt: refreshedAt(line)}
	default:
		return
	}
	b.Set(layout.Imported(e.owner.Place(), scope), codec.Append(nil, known))
}

// readVersion5 takes that evidence in. It does not say whether the thread has run out in between.
func (t *thread) readVersion5(old *erase.Imported) {
	if t.cut = old.UpdatedAt; max(old.RenewedAt, t.cut) <= t.Last.At {
		return
	}
	at := max(old.RenewedAt, t.cut)
	if t.live {
		at = max(at, t.renewal.At)
	}
	t.Hear(erase.Word{At: at, Deadline: t.deadline}, t.live && at > old.RenewedAt)
	t.Lapsed, t.Since, t.inferred = max(old.RenewedAt-1, 0), 1, true
}

// endedWithOthers reports whether a line may have been here, and has ended by a later word on the lifetime that it shares.
func (im *Import) endedWithOthers(c *candidate, put memory.Time) bool {
	if im.whole || c.ExpiresWith == nil || c.alive || c.imported == nil && im.rules.RevisionBase == 0 {
		return false
	}
	origin := im.owner.Threads().Origin(c.names[0], *c.ExpiresWith)
	known := im.importedAs(im.owner.LifetimeScope(im.owner.Place(), origin))
	return known != nil && (known.UpdatedAt != 0 && earliestWrite(put) <= known.UpdatedAt || c.isKeptAlive() && refreshedAt(c.Line) < known.RenewedAt)
}

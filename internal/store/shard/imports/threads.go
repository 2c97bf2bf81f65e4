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

// One write moves the deadline of a whole thread, and leaves no evidence under the others' names.
// So the shared lifetime has its own: UpdatedAt is just before a write here last shortened it, and
// RenewedAt is that of the latest line that it has followed.

// MoveLifetime is for the put of a copy, and for any other write that has shortened the lifetime.
func (e Evidence) MoveLifetime(b kv.Batch, now memory.Time, op *wire.Op, scope memory.Hash) {
	if b.Get(layout.Imports(e.owner.Place())) == nil {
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

func refreshedAt(line *wire.Line) memory.Time { return max(line.UpdatedAt, line.RenewedAt) }

// endedWithOthers reports whether a line may have been here, and has ended by a later word on the lifetime that it shares.
func (im *Import) endedWithOthers(c *candidate, put memory.Time) bool {
	if c.ExpiresWith == nil || c.alive || c.imported == nil && im.rules.RevisionBase == 0 {
		return false
	}
	origin := im.owner.Threads().Origin(c.names[0], *c.ExpiresWith)
	known := im.importedAs(im.owner.LifetimeScope(im.owner.Place(), origin))
	return known != nil && (known.UpdatedAt != 0 && earliestWrite(put) <= known.UpdatedAt || c.isKeptAlive() && refreshedAt(c.Line) < known.RenewedAt)
}

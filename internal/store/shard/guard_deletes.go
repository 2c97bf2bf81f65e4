package shard

import (
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A run may delete an item and save it afresh, but it still holds what it read before. So its
// delete excuses only itself: another's erase of the item, before or after, still refuses the put.

var errPartialDeletes = memory.Errorf(memory.Conflict, "a derived item that the run has deleted may have gone with a source, "+
	"so the guard cannot be partial; list all that was read and deleted")

var errManyErases = memory.Errorf(memory.TooLarge, "telling the run's deletes from others' erases would take more than %d looks; do the work in shorter runs", erase.MaxLooks)

// ownDeletes is what a guard says of its run's deletes.
type ownDeletes struct {
	epochs  []uint64                       // that they made, in order
	lastOf  map[memory.Source]uint64       // by origin
	earlier map[memory.Source][]*wire.Read // the reads before that
	traced  map[uint64]bool                // the revisions whose ancestors those name
	others  *erase.Others                  // nil unless a read has missed an erase
}

func (w *writing) ownDeletes() ownDeletes {
	own := ownDeletes{lastOf: map[memory.Source]uint64{}, earlier: map[memory.Source][]*wire.Read{}, traced: map[uint64]bool{}}
	made := map[uint64]bool{}
	for _, deleted := range w.req.Guard.Deletes {
		made[deleted.Epoch] = true
		origin, known := w.originOf(deleted.Source)
		if known && !w.givenSince(deleted.Era, deleted.Source) {
			own.lastOf[origin] = max(own.lastOf[origin], deleted.Epoch)
		}
	}
	own.epochs = slices.Sorted(maps.Keys(made))
	if w.erases != nil {
		own.others = w.erases.Others(w.epoch, made)
	}
	return own
}

// madeAll reports whether the run itself made every erase after one epoch, up to another.
func (d *ownDeletes) madeAll(after, upTo uint64) bool {
	first, _ := slices.BinarySearch(d.epochs, after+1)
	end, _ := slices.BinarySearch(d.epochs, upTo+1)
	return upTo <= after || uint64(end-first) == upTo-after
}

// advising names a way out that only store floor 6 has. A refusal is remembered, so its words belong to that form.
func (g *guarding) advising(refusal *memory.Error) *memory.Error {
	if g.StoreFence() >= memory.OwnDeletes {
		return refusal
	}
	return memory.Errorf(refusal.Code, "%s, or delete the item first to start it afresh", refusal.Message)
}

// checkDeleted judges a put by the reads of its item that came before the run's own delete of it.
func (g *guarding) checkDeleted(origin memory.Source) *memory.Error {
	if g.StoreFence() < memory.OwnDeletes {
		return nil
	}
	reads, deletedAt := g.own.earlier[origin], min(g.own.lastOf[origin], g.epoch)
	if g.deleted[origin] {
		reads, deletedAt = slices.Concat(reads, g.reads[origin]), g.epoch
	}
	for _, read := range reads {
		if g.own.madeAll(read.Epoch, g.epoch) {
			continue
		}
		itemErased := g.keyErasedByAnother(read.Basis)
		sourceErased := read.Derived && g.sourceErasedByAnother(read, deletedAt)
		switch {
		case g.erases.LookedTooLong():
			return errManyErases
		case itemErased:
			return errItemErased
		case sourceErased && g.req.Guard.Partial: // it leaves out the run's deletes of other items
			return errPartialDeletes
		case sourceErased:
			return errSourceErased
		}
	}
	return nil
}

func (g *guarding) keyErasedByAnother(basis wire.Basis) bool {
	if !g.keyErasedSince(basis) {
		return false
	}
	erased := func(name memory.Name) bool { return g.own.others.Erased(name.Source(), basis.Epoch) }
	return slices.ContainsFunc(g.namesOf(basis), erased)
}

// sourceErasedByAnother must guess for a search, which shows no sources. The item may then have
// gone with one if another has erased anything before the run's delete, and a derived item went.
func (g *guarding) sourceErasedByAnother(read *wire.Read, deletedAt uint64) bool {
	if !g.traced[read.Revision] && !g.own.traced[read.Revision] {
		return !g.own.madeAll(read.Epoch, deletedAt) && g.owner.CascadeSince(read.Epoch)
	}
	return slices.ContainsFunc(read.Ancestors, func(ancestor memory.Source) bool {
		basis := wire.Basis{Source: ancestor, Epoch: read.Epoch}
		return g.erases.LookedTooLong() || g.keyErasedByAnother(basis) || g.namespaceErasedSince(basis)
	})
}

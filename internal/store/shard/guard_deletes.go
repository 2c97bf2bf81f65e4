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

var errSourceInDoubt = memory.Errorf(memory.StaleEpoch, "an erase since the run's search may have been of a source of the item, which a search does not show; "+
	"redo the work in a new run, which gets the item before it deletes it")

var errLaterSource = memory.Errorf(memory.StaleEpoch, "the item may have gained a source since the run read it, and gone with that before the run's delete; "+
	"redo the work in a new run, or delete and put it in one batch")

var errManyErases = memory.Errorf(memory.TooLarge, "telling the run's deletes from others' erases would take more than %d looks; do the work in shorter runs", erase.MaxLooks)

// ownDeletes is what a guard says of its run's deletes.
type ownDeletes struct {
	epochs  []uint64                       // that they made, in order
	lastOf  map[memory.Source]uint64       // by origin
	earlier map[memory.Source][]*wire.Read // the reads before that
	traced  map[uint64]bool                // the revisions whose ancestors those name
	intact  map[*wire.Read]bool            // the reads whose item had lost no source when the request deleted it
	met     map[*wire.Read]bool            // the reads whose very item the request deleted
	others  *erase.Others                  // nil unless a read has missed an erase
}

func (w *writing) ownDeletes() ownDeletes {
	own := ownDeletes{lastOf: map[memory.Source]uint64{}, earlier: map[memory.Source][]*wire.Read{}, traced: map[uint64]bool{}}
	own.intact = map[*wire.Read]bool{}
	own.met = map[*wire.Read]bool{}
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

// noteDelete is told of a delete in the request, just before it applies.
func (g *guarding) noteDelete(origin memory.Source, name memory.Name) {
	isFirstSinceARead := !g.deleted[origin] && len(g.reads[origin]) > 0
	g.deleted[origin] = true
	if !isFirstSinceARead || g.StoreFence() < memory.OwnDeletes || g.rules.CheckName(name) != nil {
		return
	}
	live, alive := g.owner.Alive(name)
	for _, read := range g.reads[origin] {
		g.own.met[read] = alive && live.First() <= read.Revision
		g.own.intact[read] = g.own.met[read] && live.HasSourcesOf(read.Revision)
	}
}

// checkDeleted judges a put by the reads of its item that came before the run's own delete of it.
func (g *guarding) checkDeleted(origin memory.Source) *memory.Error {
	if g.StoreFence() < memory.OwnDeletes {
		return nil
	}
	reads := g.own.earlier[origin]
	if g.deleted[origin] {
		reads = slices.Concat(reads, g.reads[origin])
	}
	for _, read := range reads {
		if g.own.madeAll(read.Epoch, g.epoch) {
			continue
		}
		itemErased := g.keyErasedByAnother(read.Basis)
		sourceErased := g.sourceErasedByAnother(read)
		inDoubt := g.mayHaveLostASource(read)
		tookItem := g.mayHaveGoneBeforeItsDelete(origin, read)
		switch {
		case g.erases.LookedTooLong():
			return errManyErases
		case itemErased:
			return errItemErased
		case (sourceErased || inDoubt || tookItem) && g.req.Guard.Partial: // it leaves out the run's deletes of other items
			return errPartialDeletes
		case sourceErased:
			return errSourceErased
		case inDoubt:
			return errSourceInDoubt
		case tookItem:
			return errLaterSource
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

func (g *guarding) sourceErasedByAnother(read *wire.Read) bool {
	return slices.ContainsFunc(read.Ancestors, func(ancestor memory.Source) bool {
		basis := wire.Basis{Source: ancestor, Epoch: read.Epoch}
		return g.erases.LookedTooLong() || g.keyErasedByAnother(basis) || g.namespaceErasedSince(basis)
	})
}

// mayHaveLostASource concerns a search, which shows no sources. The erase of one leaves no trace
// once the item has gone or lost it, so only an item that was still whole rules that out.
func (g *guarding) mayHaveLostASource(read *wire.Read) bool {
	traced := g.traced[read.Revision] || g.own.traced[read.Revision]
	return read.Derived && !traced && !g.own.intact[read]
}

// mayHaveGoneBeforeItsDelete concerns a source that the item gained after the read. An item that goes with
// a source leaves no evidence under its own name, so any erase of another that took a derived record counts.
func (g *guarding) mayHaveGoneBeforeItsDelete(origin memory.Source, read *wire.Read) bool {
	if g.own.met[read] {
		return false
	}
	deletedAt := g.own.lastOf[origin]
	if deletedAt <= read.Epoch { // the request itself deletes it
		deletedAt = g.epoch
	}
	return g.owner.CascadeBetween(read.Epoch, deletedAt, g.own.others.Made)
}

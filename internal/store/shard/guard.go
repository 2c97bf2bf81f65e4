package shard

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A guard keeps a run from saving what it read before an erase. An erase takes every row that
// has an ancestor in its scope. So a live row that has lost no ancestor since the revision that
// was read proves that none of them was erased, and a put that keeps them goes with them later.

// These refusals are remembered, so they hold no names.
var (
	errOwnerErased     = memory.Errorf(memory.StaleEpoch, "the owner was erased during the run; drop what the run holds")
	errNamespaceErased = memory.Errorf(memory.StaleEpoch, "a namespace that the run has read was erased since; drop what the run holds")
	errItemGone        = memory.Errorf(memory.StaleEpoch, "the item has gone since the run read it, and may have gone with a source; redo the work in a new run")
	errItemErased      = memory.Errorf(memory.StaleEpoch, "the item has gone since the run read it, as another has erased it; redo the work in a new run")
	errSourceUnknown   = memory.Errorf(memory.StaleEpoch, "the item has lost a source since the run read it, and the guard does not say which it had; "+
		"redo the work in a new run, which gets the item and puts it under that name")
	errSourceErased = memory.Errorf(memory.StaleEpoch, "a source that the item had when the run read it was erased; redo the work in a new run")
	errNameReused   = memory.Errorf(memory.StaleEpoch, "a re-key has given a name that the run has read to another item; redo the work in a new run")
	errPartialGuard = memory.Errorf(memory.Conflict, "a re-key may have given the items other names, so the guard cannot be partial; list all that was read")
	errLongGuard    = memory.Errorf(memory.TooLarge, "the guard's items have had more than %d names and namespaces; do the work in shorter runs", erase.MaxLooks)
)

// A guarding holds one request's puts to its guard. Items are known by their origins.
type guarding struct {
	*writing
	own     ownDeletes
	reads   map[memory.Source][]*wire.Read // since the run's own last delete of each
	traced  map[uint64]bool                // the revisions whose ancestors the guard names
	deleted map[memory.Source]bool         // by the request so far

	heedsKeyErases bool // of plain items too
}

const (
	maxGuardSteps = 1 << 21 // well under a second of work
	walksPerName  = 4       // through the re-keys: for its reuse, its present name, its origin and its erases
)

var errDearGuard = memory.Errorf(memory.TooLarge, "checking the request's guard and based_on would take more than %d steps: one for each put and each read of its name, "+
	"and %d for each name in them and each re-key so far; put each name once, or do the work in shorter runs", maxGuardSteps, walksPerName)

var errGuardOfLines = memory.Errorf(memory.TooLarge, "the guard of a batch with a line of an import may name at most %d ancestors; send the line apart from it", maxTraced)

// checkGuardSteps counts the work that touches no key, and that the meter therefore misses. Only a
// leader asks, since an entry that is in the log must apply whatever it costs.
func (s *State) checkGuardSteps(req *wire.Request) *memory.Error {
	names, steps := 0, 0
	for i := range req.Ops {
		names += len(req.Ops[i].BasedOn)
	}
	if guard := req.Guard; guard != nil {
		reads, ancestors := map[memory.Source]int{}, 0
		for i := range guard.Reads {
			reads[guard.Reads[i].Source]++
			ancestors += len(guard.Reads[i].Ancestors)
		}
		names += len(guard.Reads) + ancestors
		for i := range req.Ops {
			if op := &req.Ops[i]; op.Line != nil { // it may be skipped, and then maxTraced does not end the request
				if ancestors > maxTraced {
					return errGuardOfLines
				}
				steps += names * (1 + walksPerName*len(s.rules.Renames))
			} else if op.Kind == wire.Put {
				steps += reads[req.NameOf(op).Source()]
			}
		}
		names += len(guard.Deletes)
	}
	if steps+names*walksPerName*len(s.rules.Renames) > maxGuardSteps {
		return errDearGuard
	}
	return nil
}

// guardMissesErases reports whether any erase has come since a read of the guard.
func (w *writing) guardMissesErases() bool {
	return w.req.Guard != nil && slices.ContainsFunc(w.req.Guard.Reads, func(read wire.Read) bool { return w.erasedAnySince(read.Basis) })
}

// beginGuard makes the checks that hold for all puts alike. It returns nil if there is nothing to guard.
func (w *writing) beginGuard() (*guarding, *memory.Error) {
	guard := w.req.Guard
	switch {
	case guard == nil || !slices.ContainsFunc(w.req.Ops, func(op wire.Op) bool { return op.Kind == wire.Put }):
		return nil, nil
	case guard.OwnerID != w.owner.Place():
		return nil, wire.ErrAnotherOwner
	case w.owner.ErasedSince(guard.Epoch):
		return nil, errOwnerErased
	case guard.Partial && !w.hasOneNameEach(guard.Era):
		return nil, errPartialGuard
	case (len(guard.Reads)+len(guard.Deletes))*(1+len(w.names().Past())/8) > erase.MaxLooks: // each is followed through every re-key
		return nil, errLongGuard
	}
	g := &guarding{writing: w, own: w.ownDeletes(), reads: map[memory.Source][]*wire.Read{}, traced: map[uint64]bool{}, deleted: map[memory.Source]bool{}}
	g.heedsKeyErases = w.StoreFence() >= memory.WholeVersion
	for i := range guard.Reads {
		read := &guard.Reads[i]
		if w.namespaceErasedSince(read.Basis) {
			return nil, errNamespaceErased
		}
		if w.erases.LookedTooLong() {
			return nil, errLongGuard
		}
		if reused := func(name memory.Source) bool { return w.givenSince(read.Era, name) }; reused(read.Source) || slices.ContainsFunc(read.Ancestors, reused) {
			return nil, errNameReused
		}
		origin, known := w.originOf(read.Source)
		if !known && read.Derived {
			return nil, errSourceUnknown // any put may be its copy
		}
		switch {
		case !known:
			continue
		case read.Epoch >= g.own.lastOf[origin]:
			g.reads[origin] = append(g.reads[origin], read)
			g.traced[read.Revision] = g.traced[read.Revision] || len(read.Ancestors) > 0
		default:
			g.own.earlier[origin] = append(g.own.earlier[origin], read)
			g.own.traced[read.Revision] = g.own.traced[read.Revision] || len(read.Ancestors) > 0
		}
	}
	return g, nil
}

// hasOneNameEach reports whether no record has had two names since the era of a read.
func (w *writing) hasOneNameEach(era uint64) bool {
	now := w.names().Era()
	return now == 0 || !now.Open() && era == uint64(now)+1
}

// givenSince reports whether a name may mean another record now than in the era of a read.
func (w *writing) givenSince(era uint64, name memory.Source) bool {
	if era == 0 || era > uint64(w.names().Era()) {
		return false
	}
	then, read := rekey.Era(era-1), name.Of(w.req.Owner)
	if !w.names().GivenSince(then, read) {
		return false
	}
	return w.StoreFence() < memory.ReturnedNames || !w.names().ReachesSameAs(then, read)
}

// originOf takes a live or a retired name.
func (w *writing) originOf(source memory.Source) (_ memory.Source, known bool) {
	return w.originOfName(source.Of(w.req.Owner))
}

func (s *State) originOfName(given memory.Name) (_ memory.Source, known bool) {
	name, status := s.names().Resolve(given)
	return s.names().Origin(name), status != rekey.Gone
}

// admit is given each operation just before it applies, and returns it as it must apply.
func (g *guarding) admit(op *wire.Op) (*wire.Op, *memory.Error) {
	if g == nil || op.Kind != wire.Put && op.Kind != wire.EraseKey {
		return op, nil
	}
	name := g.req.NameOf(op)
	origin, known := g.originOf(name.Source())
	if known && op.Kind == wire.EraseKey {
		g.noteDelete(origin, name)
	}
	wasRead := known && len(g.reads[origin])+len(g.own.earlier[origin]) > 0
	if op.Kind == wire.EraseKey || !wasRead || g.rules.CheckName(name) != nil {
		return op, nil
	}
	if err := g.checkDeleted(origin); err != nil {
		return nil, err
	}
	if g.deleted[origin] || len(g.reads[origin]) == 0 {
		return op, nil
	}
	return g.hold(op, name, g.reads[origin])
}

// hold judges a put by the reads of its item since the run's own last delete of it.
func (g *guarding) hold(op *wire.Op, name memory.Name, reads []*wire.Read) (*wire.Op, *memory.Error) {
	held := *op
	held.Ancestors = slices.Clip(op.Ancestors) // the request's own stay as they are
	live, alive := g.owner.Alive(name)
	for _, read := range reads {
		switch livesOn := alive && live.First() <= read.Revision; {
		case !read.Derived:
			if !livesOn && g.heedsKeyErases && g.keyErasedSince(read.Basis) {
				return nil, g.advising(errItemErased)
			}
			// It may have been given a source, and gone with that.
			if !livesOn && g.owner.CascadeSince(read.Epoch) && !g.keyErasedSince(read.Basis) {
				return nil, g.advising(errItemGone)
			}
		case !livesOn:
			return nil, g.advising(errItemGone)
		case live.HasSourcesOf(read.Revision):
		case !g.traced[read.Revision]:
			return nil, errSourceUnknown
		default:
			if err := g.restoreAncestors(&held, read); err != nil {
				return nil, err
			}
		}
		if g.erases.LookedTooLong() {
			return nil, errLongGuard
		}
		held.KeepSources = held.KeepSources || read.Derived
	}
	return &held, nil
}

// restoreAncestors gives a put those that were read, unless an erase has covered one since.
func (g *guarding) restoreAncestors(op *wire.Op, read *wire.Read) *memory.Error {
	for _, ancestor := range read.Ancestors {
		name, status := g.names().Resolve(ancestor.Of(g.req.Owner))
		basis := wire.Basis{Source: ancestor, Epoch: read.Epoch}
		switch {
		case status == rekey.Gone:
			return errSourceUnknown
		case g.deleted[g.names().Origin(name)] || g.keyErasedSince(basis) || g.namespaceErasedSince(basis):
			return errSourceErased
		}
		// A re-key may have made each name long. A put is refused before it comes to more, but a line may be skipped.
		if len(op.Ancestors) <= maxTraced || op.Line != nil {
			op.Ancestors = append(op.Ancestors, name.Source())
		}
	}
	return nil
}

// keyErasedSince counts the erases before the request.
func (w *writing) keyErasedSince(basis wire.Basis) bool {
	if !w.erasedAnySince(basis) {
		return false
	}
	missedFrom := erase.TimeOf(w.batch, w.owner.Place(), basis.Epoch+1, 0)
	return slices.ContainsFunc(w.namesOf(basis), func(name memory.Name) bool { return w.erases.Of(name.Source()) >= missedFrom })
}

package shard

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A record that goes with a source leaves no evidence under its own name. A stale
// copy of it, from a slow run or a late retry, would bring its content back with no
// ancestors. Store version 4 refuses those; below it only the leader's trial can.

// Callers take stale_epoch to hold for all their attempts, so only the log may give it.
// They take needs_floor to mean floor 2, and send the batch again without its conditions.
var errRevisesOwn = memory.Errorf(memory.Conflict, "the batch erases, saves a record, and then puts that with if_sources_epoch; "+
	"send the erase apart, or run `lethe floor raise --fleet store %d`", memory.MendedVersion)

// wouldRevive reports whether the record that had a name at an epoch may have gone with
// a source since: it is absent, or the one in its place began after the next erase.
func (w *writing) wouldRevive(name memory.Name, epoch uint64) bool {
	if !w.owner.CascadeSince(epoch) {
		return false
	}
	live, alive := w.live(name)
	return !alive || w.mayHaveBegunAfter(epoch, live)
}

// guardRenamedCopies lowers a put's IfSourcesEpoch to the epoch of a basis that is the same
// record under another name. Its caller cannot tell that they are one.
func (w *writing) guardRenamedCopies() {
	if !w.trial && w.StoreFence() < memory.MendedVersion || len(w.rules.Renames) == 0 {
		return
	}
	erases, bases := w.req.Erases(), map[memory.Source][]wire.Basis{}
	for i := range w.req.Ops {
		for _, basis := range w.req.Ops[i].BasedOn {
			if !erases && !w.owner.CascadeSince(basis.Epoch) {
				continue
			}
			if name, status := w.names().Resolve(basis.Of(w.req.Owner)); status != rekey.Gone {
				origin := w.names().Origin(name)
				bases[origin] = append(bases[origin], basis)
			}
		}
	}
	for i := 0; i < len(w.req.Ops) && len(bases) > 0; i++ {
		op := &w.req.Ops[i]
		name := nameOf(w.req, op)
		for _, basis := range bases[w.names().Origin(name)] {
			if op.IfSourcesEpoch != nil && basis.Source != name.Source() && basis.Epoch < *op.IfSourcesEpoch {
				op.IfSourcesEpoch, w.restated = &basis.Epoch, w.req
			}
		}
	}
}

// tryCopies judges the puts with IfSourcesEpoch before any operation runs, since the log may
// get further than the trial. It gives each stale one the condition that every version refuses.
// Logged so, its refusal is remembered for its repeats.
func (w *writing) tryCopies() *memory.Error {
	if !w.trial || w.StoreFence() >= memory.MendedVersion {
		return nil
	}
	// The entry will not do this work.
	defer func(before meter) { w.meter = before }(w.meter)
	w.meter.bounded = false

	// Of the puts after an erase, the laxest condition under each name. A record that one saves anew passes for the old.
	erased, laxest := false, map[memory.Source]uint64{}
	for i := range w.req.Ops {
		op := &w.req.Ops[i]
		if erased = erased || op.Kind.Erases(); op.Kind != wire.Put {
			continue
		}
		name, epoch := nameOf(w.req, op), *cmp.Or(op.IfSourcesEpoch, new(uint64(math.MaxUint64)))
		if _, status := w.names().Resolve(name); status != rekey.Live && op.Line == nil {
			return nil // the log refuses the batch for that name
		}
		if op.IfSourcesEpoch != nil && w.wouldRevive(name, epoch) {
			op.IfEpoch, w.restated = op.IfSourcesEpoch, w.req
		} else if erased {
			origin := w.names().Origin(name)
			if epoch < laxest[origin] {
				return errRevisesOwn
			}
			laxest[origin] = epoch
		}
	}
	return nil
}

// mayHaveBegunAfter reports whether a record may be newer than the erase that ended an epoch.
// An imported one has the created_at of its line, so the owner's last import stands in for that.
func (w *writing) mayHaveBegunAfter(epoch uint64, live barrier.Live) bool {
	began := live.Header().CreatedAt
	if live.Epoch() > epoch {
		for range w.importsUnder(w.batch, w.owner, live.Name()) {
			began = max(began, importsOf(w.batch, w.owner).Last)
		}
	}
	return began >= erase.TimeOf(w.batch, w.owner.Place(), epoch+1, 0)
}

// MayRevive reports whether a request needs that trial, once the owner's erases have applied.
func (s *State) MayRevive(req *wire.Request) bool {
	return s.StoreFence() < memory.MendedVersion &&
		slices.ContainsFunc(req.Ops, func(op wire.Op) bool { return op.MayBeResent || op.IfSourcesEpoch != nil })
}

package shard

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A record that goes with a source leaves no evidence under its own name. A stale
// copy of it, from a slow run or a late retry, would bring its content back with no
// ancestors. Store version 4 refuses those; below it only the leader's trial can.

// Callers take stale_epoch to hold for all their attempts, so only the log may give it.
var errRevivesOwn = memory.Errorf(memory.NeedsFloor, "the batch erases a source, and puts with if_sources_epoch a record that it has saved anew; "+
	"send the erase apart, or run `lethe floor raise --fleet store %d`", memory.MendedVersion)

func (w *writing) refusesRevivals() bool { return w.trial || w.StoreFence() >= memory.MendedVersion }

// wouldRevive reports whether the record that had a name at an epoch may have gone with
// a source since: it is absent, or the one in its place began after the next erase.
func (w *writing) wouldRevive(name memory.Name, epoch uint64) bool {
	if !w.owner.CascadeSince(epoch) {
		return false
	}
	if live, alive := w.live(name); alive && !w.mayHaveBegunAfter(epoch, live) {
		return false
	}
	w.misjudged = w.trial
	return true
}

// restate gives a put that its trial refuses the condition that every version refuses
// too, if there is one. Logged so, its refusal is remembered for its repeats.
func (w *writing) restate(op *wire.Op) {
	if w.trial && w.epoch > *op.IfSourcesEpoch {
		op.IfEpoch, w.restated = op.IfSourcesEpoch, true
	}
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

// TrialAwaits reports whether that trial must follow a write of the same owner. An erase may
// take the record. Any write may let a batch get past an operation at which its trial would end.
func TrialAwaits(req, ahead *wire.Request) bool {
	return ahead.Erases() || len(req.Ops) > 1 && slices.ContainsFunc(req.Ops, func(op wire.Op) bool { return op.IfSourcesEpoch != nil })
}

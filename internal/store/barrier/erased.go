package barrier

import (
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// Every read pays for each pending erase of its owner. So once freePending are
// waiting for the sweeper, a namespace erase deletes its own first rows, and
// twice as many for every pendingPerDoubling more, up to maxDoublings.
const (
	freePending        = 8
	firstOwnSweep      = 64
	pendingPerDoubling = 4
	maxDoublings       = 3
)

// EraseOwner hides all of the owner's rows. RecordErase comes first.
func (o *Owner) EraseOwner() {
	o.state.CoverOwner()
	o.enlist()
}

// EraseNamespace hides the rows that the namespace means at this moment. RecordErase
// comes first. Before store version 3, the doublings were not bounded.
func (o *Owner) EraseNamespace(ns memory.Namespace, at erase.Moment) {
	waiting := len(o.state.Pending)
	o.state.CoverNamespace(ns, at)
	if len(o.state.Pending) > max(waiting, freePending) {
		doublings := (waiting - freePending) / pendingPerDoubling
		if at.Exact {
			doublings = min(doublings, maxDoublings)
		}
		for range 1 << doublings {
			if o.Allow(firstOwnSweep); o.sweepPending(&o.state.Pending[waiting]) {
				o.state.Pending = o.state.Pending[:waiting]
				break
			}
		}
	}
	o.enlist()
}

// ErasedUpTo returns a revision up to which a read of the namespace can find only erased
// rows, or zero. It spares a scan the work of judging them one by one.
func (o *Owner) ErasedUpTo(ns memory.Namespace) (revision uint64) {
	for i := range o.state.Pending {
		// Once the names change, older rows may come into the namespace.
		if p := &o.state.Pending[i]; p.Unswept > revision && p.Namespace.Covers(ns) && o.Names.standAsAt(p.At) {
			revision = p.Unswept
		}
	}
	return revision
}

// enlist leaves the owner's place for the sweeper.
func (o *Owner) enlist() {
	if o.state.Unfinished() {
		o.batch.Set(layout.Pending(o.place), nil)
	}
}

// SweepErased runs one batch of deleting erased rows, and reports whether none
// are left in the shard.
func (v *View) SweepErased() (done bool) {
	for key := range v.reader.Scan(layout.PendingOwners(v.Range)) {
		if v.spent() {
			return false
		}
		o := v.Owner(layout.PlaceIn(key))
		o.sweepErased()
		if o.Save(); o.state.Unfinished() {
			return false
		}
		v.batch.Delete(key)
		v.budget.rows++
	}
	return true
}

func (o *Owner) sweepErased() {
	state := &o.state
	state.Unswept = o.Visit(o.All(state.Unswept), o.reap)
	for len(state.Cascades) > 0 && !o.spent() && o.sweepCascade(&state.Cascades[0]) {
		state.Cascades = state.Cascades[1:]
	}
	for len(state.Pending) > 0 && !o.spent() && o.sweepPending(&state.Pending[0]) {
		state.Pending = state.Pending[1:]
	}
}

// sweepPending looks where the erased rows were stored at the time. They are
// still there, because a dead row is never moved.
func (o *Owner) sweepPending(pending *erase.Pending) (done bool) {
	scope := o.Names.at(pending.At).Reach(pending.Namespace, true)
	pending.Unswept = o.Visit(o.Rows(scope, pending.Unswept), o.reap)
	return pending.Unswept == 0
}

func (o *Owner) reap(row *Row) { o.Reap(row) }

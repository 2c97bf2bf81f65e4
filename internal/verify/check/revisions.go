package check

import (
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// A put of something that was read and changed may keep the record's sources, and
// may be refused by some erases only.

// surelyLive reports whether nothing can have ended a version before a write, at an epoch.
// It does not ask mayBeGone, which would use up a loose write on what nobody has seen.
func (o *owner) surelyLive(v, w *write, epoch uint64) bool {
	return !v.op.Kind.Erases() && v.opens > w.end && !o.mayBeErased(v, epoch, w.end) &&
		!v.record.mayGet(wire.Put, w.end) && !v.record.mayGet(wire.Touch, w.end)
}

// keepSources adds to a put's lineage that of the version which it replaces.
func (o *owner) keepSources(v *write) {
	switch old := v.previous; {
	case v.record.mayGet(wire.Put, v.end):
		v.likely = union(v.likely, forebears(v.record.parents...)...)
	case old == nil || old.op.Kind.Erases() || old.isErasedAt(v.lowEpoch()):
	case o.surelyLive(old, v, v.highEpoch()):
		v.sure, v.likely = union(v.sure, old.sure...), union(v.likely, old.likely...)
	default:
		v.likely = union(v.likely, old.likely...)
	}
}

// checkEpochs judges an applied put's if_owner_epoch and if_sources_epoch.
func (o *owner) checkEpochs(w *write) {
	since := func(epoch *uint64, e *write) bool {
		return epoch != nil && e.hasEpoch() && *epoch < e.lowEpoch() && e.lowEpoch() <= w.lowEpoch()
	}
	if w.op.IfOwnerEpoch != nil {
		if i := slices.IndexFunc(o.erases, func(e *write) bool { return o.surelyErasesAll(e) && since(w.op.IfOwnerEpoch, e) }); i >= 0 {
			o.violate(w.end, []Promise{Gone}, "a put applied though its owner was erased after its if_owner_epoch").cite(o.erases[i], w)
		}
	}
	if v := w.previous; v != nil && v.wentWithSource && since(w.op.IfSourcesEpoch, v.erasedBy) &&
		o.surelyLive(v, w, v.erasedBy.lowEpoch()-1) && !o.mayCover([]*record{v.record}, v.lowEpoch(), w.highEpoch(), w.end) {
		o.violate(w.end, []Promise{Gone}, "a put applied though its record went with a source after its if_sources_epoch").cite(v, v.erasedBy, w)
	}
}

// surelyErasesAll reports whether an erase is of the owner, by a name that was live throughout.
func (o *owner) surelyErasesAll(e *write) bool {
	if e.op.Kind != wire.EraseOwner {
		return false
	}
	during := o.erasOf(e.start, e.end)
	for era := during.first; era <= during.last; era++ {
		if !slices.Contains(o.called[era], e.call.Owner) {
			return false
		}
	}
	return true
}

// mayBeStale reports whether one of those conditions can rightly have failed.
func (o *owner) mayBeStale(w *write) bool {
	if epoch := w.op.IfOwnerEpoch; epoch != nil && slices.ContainsFunc(o.erases, func(e *write) bool {
		return e.asked <= w.end && e.highEpoch() > *epoch && (e.op.Kind == wire.EraseOwner || o.kindMayBeLost(e, w))
	}) {
		return true
	}
	epoch := w.op.IfSourcesEpoch
	if epoch == nil || w.raises == 0 && !o.mayHaveEpochAbove(*epoch, w.end) {
		return false
	}
	return w.raises > 0 || w.record == nil || len(w.record.loose) > 0 || o.mayBeAbsent(w, w.record) || o.mayBeNew(w, *epoch)
}

// loggedTimeStall is how long entries may share a logged time, under a leader whose clock is behind the last one's.
const loggedTimeStall = 2 * second

// mayBeNew reports whether the record that a put found may have begun no earlier than an erase after an epoch.
func (o *owner) mayBeNew(w *write, epoch uint64) bool {
	return slices.ContainsFunc(o.erases, func(e *write) bool {
		return e.asked <= w.end && e.highEpoch() > epoch && (o.kindMayBeLost(e, w) || slices.ContainsFunc(w.record.versions, func(v *write) bool {
			return v.op.Kind == wire.Put && v.start <= w.end && v.end >= e.asked-loggedTimeStall && o.mayBeAbsent(v, w.record)
		}))
	})
}

// kindMayBeLost reports whether if_owner_epoch may count an erase of any kind. A restore loses
// which kind an erase was of, and only its evidence shows that it came after the last restore.
func (o *owner) kindMayBeLost(e, w *write) bool {
	return slices.ContainsFunc(o.Faults, func(f Fault) bool {
		damaged := f.Kind == EvidenceRemoved && slices.ContainsFunc(o.called, func(names []string) bool { return slices.Contains(names, f.Target) })
		return (f.Kind == Restored || damaged) && e.asked <= f.Start && f.Start <= w.end
	})
}

func (c *Call) erasesAndRevises() bool {
	return slices.ContainsFunc(c.Ops, func(op Op) bool { return op.Kind.Erases() }) &&
		slices.ContainsFunc(c.Ops, func(op Op) bool { return op.IfSourcesEpoch != nil })
}

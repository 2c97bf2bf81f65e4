package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/wire"
)

// buildVersions lines up each record's writes, and works out when each ends.
func (o *owner) buildVersions() {
	for w := range o.writes(unknown, acknowledged) {
		isVersion := w.position != 0 && w.record != nil
		if !isVersion && !w.op.Kind.Erases() && (w.outcome == acknowledged || w.revision == 0) {
			o.loose = append(o.loose, w)
			for _, t := range w.targets {
				t.record.loose = append(t.record.loose, w)
			}
		}
		if w.outcome == unknown && w == w.writes[0] && w.end != Never {
			o.test(Linearizable, UnknownApplied)
		} else if w.outcome == unknown && w == w.writes[0] {
			o.count(UnknownOpen)
		}
	}
	for _, r := range o.log {
		for _, w := range r.writes {
			if w.record != nil {
				o.addVersion(w)
			}
		}
	}
}

// addVersion appends a write to its record. A key erase in a batch is a version
// too, since its position may be known when its epoch is not.
func (o *owner) addVersion(v *write) {
	v.previous = v.record.latest(v.position)
	if !v.op.Kind.Erases() {
		if v.source == nil && v.previous != nil && !v.record.mayGet(wire.Put, v.end) {
			v.source = v.previous.source
		}
		o.trace(v) // while it is not yet the latest, since it may be its own source
	}
	v.record.versions = append(v.record.versions, v)
	if v.previous != nil {
		v.previous.replacedBy = v
	}
	if v.op.Kind.Erases() {
		return
	}
	v.window = o.windowOfAny(v, v.record, span{v.start, v.end})
	findErases(v)
	if v.outcome != acknowledged {
		return
	}
	if got, own := v.call.Results[v.index].ExpiresAt, o.windowOf(v.op, v.record, span{v.start, v.end}); !own.shown.has(got) {
		o.violate(v.end, []Promise{Saved}, "a write was acknowledged with %s", o.describeExpiry(got, &write{window: own})).cite(v)
	}
}

// latest returns the record's last version up to a position, or nil.
func (r *record) latest(position uint64) *write {
	if i := sort.Search(len(r.versions), func(i int) bool { return r.versions[i].position > position }); i > 0 {
		return r.versions[i-1]
	}
	return nil
}

// mayGet reports whether a loose write of some kind can have applied by some time.
func (r *record) mayGet(kind wire.OpKind, by Time) bool {
	return slices.ContainsFunc(r.loose, func(w *write) bool { return w.op.Kind == kind && w.start <= by })
}

// keptUntil bounds how far the loose touches begun by some time can have put off
// a window's close. Each applies once, and only while the record lives.
func (o *owner) keptUntil(r *record, closes, by Time) Time {
	var lifetimes Time
	for _, w := range r.loose {
		if w.op.Kind != wire.Touch || w.start > by {
			continue
		}
		if slices.ContainsFunc(o.renewers, func(n renewer) bool { return n.from <= by && n.until >= w.start && o.mayRenew(n, r) }) {
			return Never
		}
		if given := w.op.deadline(0).plus(grace); w.op.TTL != 0 {
			lifetimes += given
		} else {
			closes = max(closes, given)
		}
	}
	return closes.plus(lifetimes)
}

func (v *write) isReplacedAt(position uint64) bool {
	return v.replacedBy != nil && v.replacedBy.position <= position
}

// isErasedAt reports whether the version is an erase, or one up to the epoch surely covers it.
func (v *write) isErasedAt(epoch uint64) bool {
	return v.op.Kind.Erases() || v.erasedBy != nil && v.erasedBy.lowEpoch() <= epoch
}

// A probe is a look at a record that did not find a version.
type probe struct {
	*Call
	snapshot
	// exact means that nothing after the snapshot can have applied.
	exact bool
	// overlooks reports whether the probe would pass over a live write. It may be nil.
	overlooks func(*write) bool
}

// mayBeGone reports whether anything explains a version's absence.
func (o *owner) mayBeGone(v *write, p *probe) bool {
	if v.opens <= p.End || o.mayBeErased(v, p.epoch, p.End) || o.mayGoWithSource(v, p) {
		return true
	}
	// A later write explains it only if that one could go unseen as well.
	lost := loss{v.position, v.position}
	for w := v.replacedBy; !p.exact && w != nil && w.start <= p.End && w.minEpoch+w.erases <= p.epoch; w = w.replacedBy {
		if w.op.Kind.Erases() || w.opens <= p.End || o.mayCover(w.likely, w.lowEpoch(), p.epoch, p.End) || p.overlooks != nil && p.overlooks(w) {
			return true
		}
		lost.last = w.position
	}
	return o.mayBeLost(v, lost, p)
}

// A loss is the positions of a record's versions, of which a loose write must have replaced one.
type loss struct{ first, last uint64 }

// writesFor returns the fewest loose writes that explain all the losses.
func writesFor(losses []loss) (writes int) {
	var replaced uint64
	for _, l := range slices.SortedFunc(slices.Values(losses), func(a, b loss) int { return cmp.Compare(a.last, b.last) }) {
		if writes == 0 || l.first > replaced {
			writes, replaced = writes+1, l.last
		}
	}
	return writes
}

// mayBeLost reports whether a loose write can have replaced a version, or a later
// one that the probe may have met, and then expired. Each can do that only once.
func (o *owner) mayBeLost(v *write, lost loss, p *probe) bool {
	r := v.record
	fits, shortLived := false, 0
	for _, w := range r.loose {
		if w.start > p.End || w.position != 0 && w.position < v.position {
			continue
		}
		if p.overlooks != nil && p.overlooks(w) {
			return true
		}
		fits = fits || o.windowOf(w.op, r, span{max(w.start, v.start), p.End}).opens <= p.End
	}
	if !fits || slices.Contains(r.losses, lost) {
		return fits
	}
	by := max(r.lastLoss, p.End)
	for _, w := range r.loose {
		if w.start <= by && o.windowOf(w.op, r, span{w.start, by}).opens <= by {
			shortLived++
		}
	}
	losses := slices.Concat(r.losses, []loss{lost})
	if writesFor(losses) > shortLived {
		return false
	}
	before, last := r.losses, r.lastLoss
	o.retractions = append(o.retractions, func() { r.losses, r.lastLoss = before, last })
	r.losses, r.lastLoss = losses, by
	return true
}

// sawLive notes a call that found the version live.
func (v *write) sawLive(call *Call) {
	if v.lastSeen == nil || call.Start > v.lastSeen.Start {
		v.lastSeen = call
	}
}

// sawGone notes a call that found the version gone. Whatever the cause, that is final.
func (v *write) sawGone(call *Call) {
	if v.firstMiss == nil || call.End < v.firstMiss.End {
		v.firstMiss = call
	}
}

// checkVersions judges each version by all that was seen of it.
func (o *owner) checkVersions() {
	for _, r := range o.log {
		for _, v := range r.writes {
			if v.lastSeen == nil || v.record == nil {
				continue
			}
			if v.firstMiss != nil && v.firstMiss.End < v.lastSeen.Start {
				o.violate(v.lastSeen.End, o.blame(v, v.lastSeen, Gone, Linearizable), "a record came back after it was seen to be gone").
					cite(v, v.firstMiss, v.lastSeen)
			}
			if m := o.rollbackOver(v); m != nil && m.ended.latest < v.lastSeen.Start {
				o.test(ProvenRollback, LiveAfterRollback)
			}
			if v.outcome == acknowledged {
				o.countSurvival(span{v.end, v.lastSeen.Start})
			}
		}
	}
}

// countSurvival counts a write that was acknowledged before a crash and read after it.
func (j *judge) countSurvival(lived span) {
	within := func(starts []Time) bool {
		i, _ := slices.BinarySearch(starts, lived.from)
		return i < len(starts) && starts[i] < lived.until
	}
	if within(j.crashes) {
		j.test(Saved, ReadAfterCrash)
	}
	if within(j.powerLosses) {
		j.count(ReadAfterPowerLoss)
	}
}

// faultStarts returns when the faults of some kinds began, in order.
func (j *judge) faultStarts(kinds ...FaultKind) (starts []Time) {
	for _, fault := range j.Faults {
		if slices.Contains(kinds, fault.Kind) {
			starts = append(starts, fault.Start)
		}
	}
	slices.Sort(starts)
	return starts
}

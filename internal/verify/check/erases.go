package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/wire"
)

// An erasure is the erases that cover the same records.
type erasure struct {
	placed     []*write // by epoch
	firstAcked []*write // for each of those, the first to be acknowledged from there on
	open       []*write // whose epoch is not known, by start
}

// A cover says that an erasure reaches a record, or may have.
type cover struct {
	*erasure
	surely bool
}

func (r *request) hasEpoch() bool { return r.minEpoch == r.maxEpoch }

// placeErases accounts for every epoch, and tells each record which erases cover it.
func (o *owner) placeErases() {
	var open []*request
	byEpoch := map[uint64]*write{}
	for w := range o.writes(unknown, acknowledged) {
		if !w.op.Kind.Erases() {
			continue
		}
		o.erases = append(o.erases, w)
		switch other := byEpoch[w.lowEpoch()]; {
		case !w.hasEpoch() && w.raises == 1:
			open = append(open, w.request)
		case !w.hasEpoch():
		case other != nil:
			o.violate(w.end, []Promise{Gone, Linearizable}, "two erases made epoch %d", w.lowEpoch()).cite(other.call, w.call)
		default:
			byEpoch[w.lowEpoch()] = w
		}
	}
	o.fillGaps(byEpoch, open)

	var keys []aim
	erasures := map[aim]*erasure{}
	for _, w := range o.erases {
		k := aim{scope: w.scope(), eras: o.erasOf(w.start, w.end)}
		if w.op.Kind == wire.EraseNamespace {
			k.version = w.call.Version
		}
		if erasures[k] == nil {
			keys, erasures[k] = append(keys, k), &erasure{}
		}
		if e := erasures[k]; w.hasEpoch() {
			e.placed = append(e.placed, w)
		} else {
			e.open = append(e.open, w)
		}
		o.countErase(w, k.eras)
	}
	for _, k := range keys {
		e, reach := erasures[k], o.reach(k)
		e.index()
		if k.key == "" {
			for _, r := range o.records { // in any order: each is on its own
				r.attach(e, reach)
			}
			continue
		}
		for _, t := range cmp.Or(first(e.placed), first(e.open)).targets {
			t.record.attach(e, reach)
		}
	}
}

func first(writes []*write) *write {
	if len(writes) == 0 {
		return nil
	}
	return writes[0]
}

// fillGaps deals with the epochs that no acknowledged erase made. Each needs an
// erase of unknown outcome, and where only one fits, that one has applied.
func (o *owner) fillGaps(byEpoch map[uint64]*write, open []*request) {
	var epoch uint64
	for _, known := range o.known {
		for epoch < known.epoch {
			if epoch++; byEpoch[epoch] != nil {
				continue
			}
			var fitting []*request
			var available uint64
			for _, r := range open {
				if r.start <= known.at && !r.hasEpoch() {
					available += r.erases
					if r.minEpoch < epoch && epoch <= r.maxEpoch+r.erases {
						fitting = append(fitting, r)
					}
				}
			}
			switch {
			case len(fitting) == 0 || available <= uint64(len(o.gaps)):
				o.violate(known.at, []Promise{Linearizable}, "no erase accounts for epoch %d: one applied twice, or though refused", epoch).
					cite(known.epochFrom)
				return
			case len(fitting) == 1 && fitting[0].erases == 1 && !o.hasGapAbove(fitting[0].minEpoch):
				r := fitting[0]
				r.minEpoch, r.maxEpoch, r.end = epoch-1, epoch-1, min(r.end, known.at)
			default:
				o.gaps = append(o.gaps, epoch)
			}
		}
	}
}

func (o *owner) hasGapAbove(epoch uint64) bool {
	return len(o.gaps) > 0 && o.gaps[len(o.gaps)-1] > epoch
}

func (e *erasure) index() {
	slices.SortStableFunc(e.placed, func(a, b *write) int { return cmp.Compare(a.lowEpoch(), b.lowEpoch()) })
	e.firstAcked = make([]*write, len(e.placed))
	var best *write
	for i, w := range slices.Backward(e.placed) {
		if w.outcome == acknowledged && (best == nil || w.end < best.end) {
			best = w
		}
		e.firstAcked[i] = best
	}
}

// after returns the index of the first placed erase above an epoch.
func (e *erasure) after(epoch uint64) int {
	return sort.Search(len(e.placed), func(i int) bool { return e.placed[i].lowEpoch() > epoch })
}

func (r *record) attach(e *erasure, reach func(*record) (maybe, surely bool)) {
	if maybe, surely := reach(r); maybe {
		r.erasures = append(r.erasures, cover{e, surely})
	}
}

func (o *owner) countErase(w *write, during eras) {
	if w.outcome != acknowledged {
		return
	}
	if during.first.isOpen() {
		o.count(EraseDuringRekey)
	}
	if w.op.Key != "" && o.meaning(w.scope(), during.first).standing == retired {
		o.count(EraseByRetiredName)
	}
}

// findErases notes the erases that surely cover a version.
func findErases(v *write) {
	findErasesOf(v, v.record)
	byName := v.erasedBy
	for _, ancestor := range v.sure {
		findErasesOf(v, ancestor)
	}
	v.wentWithSource = v.erasedBy != byName
}

func findErasesOf(v *write, r *record) {
	for _, c := range r.erasures {
		i := c.after(v.highEpoch())
		if !c.surely || i == len(c.placed) {
			continue
		}
		if w := c.placed[i]; v.erasedBy == nil || w.lowEpoch() < v.erasedBy.lowEpoch() {
			v.erasedBy = w
		}
		if w := c.firstAcked[i]; w != nil && (v.firstAcked == nil || w.end < v.firstAcked.end) {
			v.firstAcked = w
		}
	}
}

// mayBeErased reports whether an erase can have covered a version by some epoch and time.
func (o *owner) mayBeErased(v *write, epoch uint64, by Time) bool {
	return o.mayCover([]*record{v.record}, v.lowEpoch(), epoch, by) || o.mayCover(v.likely, v.lowEpoch(), epoch, by)
}

// mayCover reports whether an erase after one epoch, and by another and some time,
// can have covered any of the records.
func (o *owner) mayCover(records []*record, after, epoch uint64, by Time) bool {
	gap, _ := slices.BinarySearch(o.gaps, after+1)
	roomForOpen := gap < len(o.gaps) && o.gaps[gap] <= epoch || epoch > o.knownBefore(Never).epoch
	covers := func(c cover) bool {
		i := c.after(after)
		return i < len(c.placed) && c.placed[i].lowEpoch() <= epoch && c.placed[i].asked <= by ||
			roomForOpen && len(c.open) > 0 && c.open[0].asked <= by
	}
	return slices.ContainsFunc(records, func(r *record) bool { return slices.ContainsFunc(r.erasures, covers) })
}

// mayHaveEpochAbove reports whether the owner's epoch can have passed one by some time.
func (o *owner) mayHaveEpochAbove(epoch uint64, by Time) bool {
	return uint64(sort.Search(len(o.erases), func(i int) bool { return o.erases[i].asked > by })) > epoch
}

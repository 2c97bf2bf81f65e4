package query

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// Rewrites are the records that have been written since a walk began, in the order in which
// it shows them. No index has that order, so a page must sort them all unless an earlier
// page has left them for it. They only say where to look: a revision that has since been
// replaced leads to no row, and its successor is among the writes after upTo.
//
// They must come from the same walk and names, in this state or an earlier one.
type Rewrites struct {
	upTo  uint64
	stops []stop // never changed in place
}

// Bytes is the memory that they take.
func (r *Rewrites) Bytes() int { return 16 * cap(r.stops) }

// WalkOf tells the walks of an owner's namespace apart. It reports false for an Op that
// can have no use for Rewrites.
func WalkOf(op *wire.Op) (id uint64, ok bool) {
	if op.Kind != wire.List || len(op.Cursor) == 0 {
		return 0, false
	}
	w, err := parseWalk(op.Cursor)
	return w.top, err == nil && !w.plain && w.next != barrier.Newest && w.top > 0
}

// maxUnsorted is how many writes a page looks through before it adds them to the Rewrites.
const maxUnsorted = 512

// rewritten yields the stops of the records that are older than the walk and have been written
// since, from a first revision down.
func (s *selection) rewritten(from uint64) iter.Seq[stop] {
	top, known := s.walk.top, cmp.Or(s.rewrites, new(Rewrites))
	fresh := stopsOf(s.rowsAbove(max(top, known.upTo)), top)
	if last := s.lastRevision(); s.rewrites != nil && last-max(top, known.upTo) > maxUnsorted {
		if len(fresh) > 0 {
			known.stops = slices.AppendSeq(make([]stop, 0, len(fresh)+len(known.stops)), merged(fresh, known.stops))
		}
		known.upTo, fresh = last, nil
	}
	return merged(stopsFrom(fresh, from), stopsFrom(known.stops, from))
}

// stopsOf returns those of the rows whose first revision is up to one, the highest first.
func stopsOf(rows iter.Seq[*barrier.Row], upTo uint64) (stops []stop) {
	for row := range rows {
		if first := row.First(); first <= upTo {
			stops = append(stops, stop{first, row.Revision()})
		}
	}
	slices.SortFunc(stops, func(a, b stop) int { return cmp.Compare(b.first, a.first) })
	return stops
}

func stopsFrom(stops []stop, first uint64) []stop {
	return stops[sort.Search(len(stops), func(i int) bool { return stops[i].first <= first }):]
}

// merged yields each record of two sorted lists once, at its newer stop.
func merged(newer, older []stop) iter.Seq[stop] {
	return func(yield func(stop) bool) {
		older := older
		for _, at := range newer {
			for ; len(older) > 0 && older[0].first >= at.first; older = older[1:] {
				if older[0].first > at.first && !yield(older[0]) {
					return
				}
			}
			if !yield(at) {
				return
			}
		}
		slices.Values(older)(yield)
	}
}

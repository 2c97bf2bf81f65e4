package check

import (
	"iter"
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

type viewKey struct {
	scope
	era era
}

// A view is the versions in one scope that may still be live, oldest first.
// Reads come in the order of their snapshots, so each version enters and leaves
// a view once, and a list costs about as much to check as it has rows.
type view struct {
	versions []*write
	logged   int // how much of the log it has taken in
}

// candidates yields the versions that the read may have to show, newest first.
func (h *hearing) candidates() iter.Seq2[*write, *face] {
	key := viewKey{h.scope, h.era}
	if h.views[key] == nil {
		h.views[key] = &view{}
	}
	view := h.views[key]
	for ; view.logged < len(h.log) && h.log[view.logged].position <= h.position; view.logged++ {
		for _, w := range h.log[view.logged].writes {
			if w.record != nil && !w.op.Kind.Erases() && !w.isReplacedAt(h.position) && h.faceIn(w.record, h.scope, h.era, 0) != nil {
				view.versions = append(view.versions, w)
			}
		}
	}
	return func(yield func(*write, *face) bool) {
		all := view.versions
		i, kept := len(all), len(all)
		for more := true; more && i > 0; {
			i--
			v := all[i]
			if v.isReplacedAt(h.position) || v.record.met != h.stamp && h.isGone(v) {
				continue
			}
			kept--
			all[kept] = v
			more = v.position > h.position || yield(v, h.faceIn(v.record, h.scope, h.era, h.Version))
		}
		view.versions = slices.Delete(all, i, kept)
	}
}

// overlooks tells whether a list may pass over a later write of the record with this face.
func (h *hearing) overlooks(f *face) func(*write) bool {
	return func(w *write) bool { return h.op.After != 0 || !h.surelySelects(w, f) }
}

func (h *hearing) checkList() {
	rows, more := h.result.Rows, len(h.result.Cursor) > 0
	if h.op.After != 0 {
		h.note(Linearizable, LaterPage)
	}
	inPlace, ordered := h.countInPlace()
	if !ordered {
		h.find([]Promise{Linearizable}, "a list is not in the order of last writes, or repeats part of the page before")
		return
	}
	if len(rows) > h.op.Limit || more && len(rows) == 0 {
		h.find([]Promise{Linearizable}, "a list is over its limit, or is empty and has a cursor")
		return
	}
	if more && len(rows) < h.op.Limit && h.size() < memory.MaxValueBytes {
		h.find([]Promise{Linearizable}, "a list stopped short of its limit")
	}
	pageStart := h.byRevision[h.op.After]
	for v, f := range h.candidates() {
		if more && inPlace == len(rows) && compareWrites(v, h.returned[len(rows)-1]) < 0 {
			break
		}
		onEarlierPage := h.op.After != 0 && (pageStart == nil || compareWrites(v, pageStart) >= 0)
		if v.record.met != h.stamp && !onEarlierPage && h.surelySelects(v, f) {
			h.checkMiss(v, h.overlooks(f))
		}
	}
	if !more {
		h.checkWalk()
	}
}

// size returns the bytes of the values returned. A large page may end early.
func (h *hearing) size() (bytes int) {
	for _, v := range h.returned {
		bytes += len(v.source.op.Value)
	}
	return bytes
}

// scoreError allows for a store that ranks in 32-bit floats.
const scoreError = 1e-4

// weighed encloses a score after its weight by age. Any time to count ages from gives the same order.
func (h *hearing) weighed(v *write, f *face) (low, high float64) {
	score := h.score(v, f)
	low, high = score, score+scoreError
	if h.op.Ranking == nil || h.op.Ranking.HalfLife == 0 {
		return low, high
	}
	weight := func(at Time) float64 {
		return math.Exp2(float64(at-h.End) / float64(h.op.Ranking.HalfLife.Microseconds()))
	}
	written := v.updatedAt(h.End)
	if low > 0 {
		low *= weight(written.from)
	}
	if high > 0 {
		high *= weight(written.until)
	}
	return low, high
}

func (h *hearing) checkSearch() {
	worst := math.Inf(1)
	for _, v := range h.returned {
		f := h.faceIn(v.record, h.scope, h.era, h.Version)
		if f == nil {
			return // checkRow has found that
		}
		low, high := h.weighed(v, f)
		if low > worst || len(h.returned) > h.op.Limit {
			h.find([]Promise{Linearizable}, "a search is not in the order of similarity, or is over its limit", v)
			return
		}
		worst = high
	}
	if len(h.returned) > 0 {
		h.note(Linearizable, Searched)
	}
	if len(h.returned) < h.op.Limit {
		worst = math.Inf(-1)
	}
	for v, f := range h.candidates() {
		ranks := func(w *write) bool {
			if !h.surelySelects(w, f) {
				return false
			}
			low, _ := h.weighed(w, f)
			return low > worst
		}
		if v.record.met != h.stamp && ranks(v) {
			h.checkMiss(v, func(w *write) bool { return !ranks(w) })
		}
	}
}

func compareNamespaces(a, b memory.Namespace) int { return slices.Compare(a.Labels(), b.Labels()) }

// mayList reports whether a listing holds the face's namespace, or ended before it.
func (h *hearing) mayList(f *face) bool {
	listed := h.result.Namespaces
	return slices.Contains(listed, f.Namespace) ||
		len(listed) > 0 && len(listed) >= h.op.Limit && compareNamespaces(f.Namespace, listed[len(listed)-1]) > 0
}

func (h *hearing) checkNamespaces() {
	listed := h.result.Namespaces
	for i := 1; i < len(listed); i++ {
		if compareNamespaces(listed[i-1], listed[i]) >= 0 {
			h.find([]Promise{Linearizable}, "namespaces are not sorted, or one is listed twice")
			return
		}
	}
	inhabited := map[memory.Namespace]bool{}
	for v, f := range h.candidates() {
		if v.closes >= h.End && (v.firstAcked == nil || v.firstAcked.end >= h.End) {
			inhabited[f.Namespace] = true
		}
		if !h.mayList(f) {
			h.checkMiss(v, nil)
		}
	}
	// A listing shows no revisions, so any write that had begun may be in it.
	later := slices.Clone(h.loose)
	for _, r := range h.log[h.logUpTo(h.position):] {
		if r.start > h.End {
			break
		}
		later = append(later, r.writes...)
	}
	for _, w := range later {
		for _, t := range w.targets {
			if f := h.faceIn(t.record, h.scope, h.era, h.Version); f != nil && w.start <= h.End && !w.op.Kind.Erases() {
				inhabited[f.Namespace] = true
			}
		}
	}
	for _, ns := range listed {
		if !inhabited[ns] {
			h.find([]Promise{Gone, Linearizable}, "namespace "+ns.String()+" is listed, but holds no live record")
		}
	}
}

package check

import (
	"bytes"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A walk is the pages of a list, each asked for with the cursor of the one before.
// It shows every record that was live from its first page to its last. One that was
// rewritten meanwhile may come after all the others, also if it was shown before.

// pagesBefore returns the calls that can have handed one its cursor.
func (j *judge) pagesBefore(call *Call) (pages []*Call) {
	cursor := call.Ops[0].Cursor
	for i := 0; len(cursor) > 0 && i < len(j.Calls); i++ {
		before := &j.Calls[i]
		handed := slices.ContainsFunc(before.Results, func(r Result) bool { return bytes.Equal(r.Cursor, cursor) })
		if handed && before.End <= call.Start && before.Start < call.Start {
			pages = append(pages, before)
		}
	}
	return pages
}

// linkPages finds the page before each one. The reads are in the order of their starts.
func (o *owner) linkPages() {
	type handed struct {
		process, cursor, filter string
		namespace               memory.Namespace
	}
	pages := map[handed][]*read{}
	for _, r := range o.reads {
		if r.op.Kind != wire.List {
			continue
		}
		key := handed{r.Process, string(r.op.Cursor), r.op.Filter, r.op.Namespace}
		for _, earlier := range slices.Backward(pages[key]) {
			if earlier.End <= r.Start {
				r.before, r.firstPage = earlier, earlier.firstPage
				break
			}
		}
		if r.op.After == 0 {
			r.firstPage = r
		}
		if key.cursor = string(r.result.Cursor); key.cursor != "" {
			pages[key] = append(pages[key], r)
		}
	}
}

// countInPlace returns how many of a page's rows go on in the order of the page
// before. It reports whether that order holds, and the rest were rewritten during the walk.
func (h *hearing) countInPlace() (inPlace int, ordered bool) {
	rows, above := h.result.Rows, h.op.After
	for ; inPlace < len(rows) && (above == 0 || rows[inPlace].Revision < above); inPlace++ {
		above = rows[inPlace].Revision
	}
	for i, v := range h.returned[inPlace:] {
		if !h.mayBeOwed(v) || slices.Contains(h.returned[:inPlace+i], v) {
			return inPlace, false
		}
	}
	return inPlace, true
}

// mayBeOwed reports whether a version can have replaced one that the walk began with,
// and no earlier page has shown it.
func (h *hearing) mayBeOwed(v *write) bool {
	first := h.firstPage
	if h.before == nil || first == nil || v.revision < h.op.After || v.position <= first.position {
		return false
	}
	for page := h.before; page != nil; page = page.before {
		if slices.ContainsFunc(page.result.Rows, func(row Row) bool { return row.Revision == v.revision }) {
			return false
		}
	}
	early := func(w *write) bool { return w.start <= first.End }
	return v.record == nil || slices.ContainsFunc(v.record.versions, early) || slices.ContainsFunc(v.record.loose, early)
}

// checkWalk judges a walk as a whole, at its last page.
func (h *hearing) checkWalk() {
	if h.before == nil || h.firstPage == nil {
		return
	}
	var pages []*read
	revisions, shown := map[uint64]bool{}, map[*record]int{}
	for page := h.read; page != nil; page = page.before {
		pages = append(pages, page)
		for _, row := range page.result.Rows {
			v := h.byRevision[row.Revision]
			if v == nil || v.record == nil {
				return // that page's own hearing says so
			}
			if shown[v.record]++; revisions[row.Revision] || shown[v.record] > 2 {
				h.find([]Promise{Linearizable}, "a walk showed one revision twice, or one record three times", v, page.Call)
			}
			revisions[row.Revision] = true
		}
	}
	for v := range h.candidates() {
		first := v.record.latest(h.firstPage.position)
		if first == nil || first == v && shown[v.record] > 0 || !h.livedThrough(first, pages) {
			continue
		}
		if shown[v.record] == 0 {
			h.find([]Promise{Linearizable}, "a walk ended without a record that was live throughout", first, v, h.firstPage.Call)
		} else if !revisions[first.revision] {
			h.note(Linearizable, RewrittenInWalk)
		}
	}
}

// livedThrough reports whether a version and all that may have followed it were surely
// live, and selected by every page, until the end of the walk.
func (h *hearing) livedThrough(first *write, pages []*read) bool {
	r, during := first.record, h.erasOf(h.firstPage.Start, h.End)
	lasts := func(w *write) bool {
		if w.op.Kind.Erases() || w.opens <= h.End || h.mayBeErased(w, h.epoch, h.End) || h.mayGoWithSource(w, &probe{Call: h.Call, snapshot: h.snapshot}) {
			return false
		}
		for e := during.first; e <= during.last; e++ {
			for _, page := range pages {
				if f := h.faceIn(r, h.scope, e, page.Version); f == nil || !h.surelySelects(w, f) {
					return false
				}
			}
		}
		return true
	}
	for w := first; w != nil && w.start <= h.End; w = w.replacedBy {
		if !lasts(w) {
			return false
		}
	}
	return !slices.ContainsFunc(r.loose, func(w *write) bool {
		return w.start <= h.End && (h.op.Filter != "" || h.windowOf(w.op, r, span{w.start, h.End}).opens <= h.End)
	})
}

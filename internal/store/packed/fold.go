package packed

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A folding is the write-back of one owner. Its tail goes into links, or joins its recent changes. Once
// those weigh enough to pay for it they are folded into the head, and what that has no room
// for goes on into pages. Lapsed rows drop out of whatever is rewritten.
type folding struct {
	owner
	sizes         sizes
	now           memory.Time
	thorough      bool     // no lapsed or hidden row may stay
	victims       []uint32 // the segments that it must leave
	spared        uint64   // changes to paged rows from this revision up may wait; or zero
	newForms, led bool

	result      result
	grown       int64
	shelves     []shelving
	toggles     []posting
	cleared     int    // pages, for their lapsed rows or their segment
	unfinished  bool   // it had more pages to rewrite than one Job may
	highestLeft uint64 // of the changes that had to wait for that
}

const (
	// A head keeps a list's usual page of each namespace, and a few rows more.
	keptRows = 24
	// maxRewrites bounds the pages, and the parts of the index, that one fold reads.
	maxRewrites = 64
)

// foldsAt is low for an annex, whose head is only a table of pages. So most bodies go straight into those.
func (f *folding) foldsAt() int {
	if f.root.ofAnnex() {
		return int(f.root.head.size) / 3
	}
	return max(f.sizes.page, int(f.root.head.size)/3)
}

// weight counts a change of a row below as the row that it hides, at a guess.
func (f *folding) weight(changes []entry) int {
	return sizeOf(changes) + len(upTo(changes, f.root.top))*f.sizes.page/32
}

// backlogged reports whether the last fold has left many changes over.
func (f *folding) backlogged() bool {
	if !f.root.recentHides {
		return false
	}
	recent := f.recent()
	return f.weight(recent.entries()) > f.foldsAt()
}

// hasGarbage reports whether a pass should write the owner back.
func (f *folding) hasGarbage() bool {
	all := f.root.lapsing
	all.include(f.root.recentLapsing)
	all.include(f.root.links.lapsing())
	return all.due(f.now, f.thorough) || f.thorough && f.root.recentHides
}

func (f *folding) mustMove(at extent) bool {
	_, found := slices.BinarySearch(f.victims, at.segment)
	return found
}

func (f *folding) liesInVictim() bool { return f.inVictim(&f.root) }

func (f *folding) foldedInVictim() bool {
	return f.inVictim(&root{head: f.root.head, shares: f.root.shares})
}

func (f *folding) inVictim(r *root) (found bool) {
	if len(f.victims) == 0 {
		return false
	}
	r.eachShare(func(segment uint32, _ int64) { found = found || f.mustMove(extent{segment: segment}) })
	return found
}

func (f *folding) folds(weight int) bool {
	return weight > f.foldsAt() || f.root.lapsing.due(f.now, f.thorough) || f.thorough && f.root.recentHides || f.foldedInVictim()
}

func (f *folding) writeBack(tail []run) {
	r, before := &f.root, f.root.bytes()
	if changes := f.relink(flatten(tail)); len(changes) > 0 || f.mergesAnyway(tail) {
		f.merge(changes)
	}
	if f.result.place = f.place; r.bytes() > 0 {
		f.result.root = codec.Append(make([]byte, 0, 80+len(r.shares)+len(r.links)), r)
	}
	f.grown = r.bytes() - before
}

// mergesAnyway reports whether the tiers below the links have work of their own.
func (f *folding) mergesAnyway(tail []run) bool {
	r := &f.root
	mayHaveBacklog := r.recentHides && len(tail) == 0
	return mayHaveBacklog || r.recentLapsing.due(f.now, f.thorough) || f.mustMove(r.recent) || f.folds(0)
}

// merge stores the recent value anew, with some changes on top.
func (f *folding) merge(changes []entry) {
	recent := f.recent()
	changes = overlay(changes, recent.entries())
	f.drop(f.root.recent)
	f.root.noteLast(changes, f.newForms)
	changes = f.withoutLapsed(changes, f.root.top)
	if f.folds(f.weight(changes)) {
		changes = f.fold(changes)
	}
	f.root.setRecent(changes, f.add)
}

func (r *root) setRecent(changes []entry, add func(stream, func([]byte) []byte) extent) {
	r.recent, r.recentLapsing, r.recentLasting, r.recentHides = extent{}, lapsingOf(changes), lasting(changes), len(upTo(changes, r.top)) > 0
	if len(changes) > 0 {
		r.recent = add(recents, func(b []byte) []byte { return appendRun(b, changes) })
	}
}

// changes returns the recent ones with the links and a tail on top.
func (o *owner) changes(tail []run) []entry {
	recent := o.recent()
	var linked []entry
	for l := range o.root.links.all() {
		linked = append(linked, o.linked(l)...)
	}
	return overlay(flatten(tail), overlay(recent.entries(), linked))
}

func flatten(tail []run) (changes []entry) {
	for i := range tail {
		changes = overlay(tail[i].entries(), changes)
	}
	return changes
}

func (f *folding) add(s stream, encode func([]byte) []byte) extent {
	at := f.store.appender.add(s, encode)
	f.result.added = append(f.result.added, at)
	return at
}

func (f *folding) drop(at extent) {
	if at.segment != 0 {
		f.result.dropped = append(f.result.dropped, at)
	}
}

// withoutLapsed drops lapsed entries. Up to a revision they may hide a row, and stay as deletes.
func (f *folding) withoutLapsed(entries []entry, hiding uint64) []entry {
	kept := entries[:0]
	for _, e := range entries {
		if !e.lapsed(f.now) {
			kept = append(kept, e)
		} else if e.Revision <= hiding {
			kept = append(kept, deletion(e.Revision))
		}
	}
	return kept
}

func upTo(entries []entry, revision uint64) []entry {
	n, found := slices.BinarySearchFunc(entries, revision, func(e entry, revision uint64) int { return cmp.Compare(e.Revision, revision) })
	if found {
		n++
	}
	return entries[:n]
}

// fold makes a new head, and returns the changes that must wait for the next.
func (f *folding) fold(changes []entry) (left []entry) {
	f.openHead()
	f.drop(f.root.head)
	f.openShelves()
	changes, left = f.ration(changes)
	kept, evicted := f.choose(f.withoutLapsed(overlay(changes, f.head.rows.entries()), 0))
	next := head{rows: runOf(kept)}
	next.setShelves(f.rewriteShelves(evicted))
	next.index = f.rewriteIndex(next.hasPages())

	above := rootAbove(&next)
	above.last, above.links = f.root.last, f.root.links
	if f.root = above; f.root.top != 0 {
		f.root.head = f.add(heads, func(b []byte) []byte { return codec.Append(b, &next) })
	}
	return f.withoutLapsed(left, f.root.top)
}

// ration takes as many changes as one fold may, from the top down, so that a pass comes to an
// end. For each of those that may be to a paged row it gives the shelf a delete, since the new row need
// not go to a page again.
func (f *folding) ration(changes []entry) (taken, left []entry) {
	touched, lastCounts := 0, 1
	most := max(maxRewrites, 2*sizeOf(changes)/f.sizes.page) // many rows may replace about as many
	for _, e := range slices.Backward(changes) {
		if s, page := f.locate(e.Revision); s != nil && !f.head.rows.has(e.Revision) {
			if f.spared != 0 && e.Revision >= f.spared {
				left = append(left, e)
				continue
			}
			if page != s.lastChanged && !f.hasOneValuePerPage() { // such pages are not read
				touched, s.lastChanged, lastCounts = touched+lastCounts, page, f.rewritesFor(s.pages.at(page))
			}
			if touched > most {
				left, f.unfinished = append(left, e), true
				f.highestLeft = max(f.highestLeft, e.Revision)
				continue
			}
			s.deletes = append(s.deletes, deletion(e.Revision))
		}
		taken = append(taken, e)
	}
	slices.Reverse(taken)
	slices.Reverse(left)
	for _, s := range f.shelves {
		slices.Reverse(s.deletes)
	}
	return taken, left
}

// choose keeps a small owner whole. Of a larger one it keeps the newest row of each namespace,
// then the second newest, and so on while there is room. It keeps no body.
func (f *folding) choose(rows []entry) (kept, evicted []entry) {
	if f.root.ofAnnex() {
		return nil, rows
	}
	if sizeOf(rows) <= f.sizes.head+f.sizes.page {
		return rows, nil
	}
	var byRank [keptRows][]int
	counts := map[spaceSet]int{} // which tell nearly all namespaces apart, without a look at the rows
	for i, e := range slices.Backward(rows) {
		if rank := counts[e.spaces]; rank < keptRows {
			byRank[rank], counts[e.spaces] = append(byRank[rank], i), rank+1
		}
	}
	keeps, room := make([]bool, len(rows)), f.sizes.head
	for _, i := range slices.Concat(byRank[:]...) {
		room -= rows[i].size()
		keeps[i] = room >= 0
	}
	for i, e := range rows {
		if keeps[i] {
			kept = append(kept, e)
		} else {
			evicted = append(evicted, e)
		}
	}
	return kept, evicted
}

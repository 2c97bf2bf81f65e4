package packed

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A folding is the write-back of one owner. Its tail always joins its recent changes. Once
// those weigh enough to pay for it they are folded into the head, and what that has no room
// for goes on into pages. Lapsed rows drop out of whatever is rewritten.
type folding struct {
	owner
	job      *Job
	sizes    sizes
	now      memory.Time
	thorough bool // no lapsed or hidden row may stay

	toggles    []posting
	unfinished bool // it had more pages to rewrite than one Job may
}

const (
	// A head keeps a list's usual page of each namespace, and a few rows more.
	keptRows = 24
	// maxRewrites bounds the pages, and the parts of the index, that one fold reads.
	maxRewrites = 64
)

func (f *folding) foldsAt() int { return max(f.sizes.page, f.recent.headBytes/3) }

// weight counts a change of a row below as the row that it hides, at a guess.
func (f *folding) weight(changes []entry) int {
	return sizeOf(changes) + len(upTo(changes, f.recent.top))*f.sizes.page/32
}

// backlogged reports whether the last fold has left many changes over.
func (f *folding) backlogged() bool { return f.weight(f.recent.changes.entries()) > f.foldsAt() }

func (f *folding) hidesRows() bool { return f.recent.changes.upTo(f.recent.top) > 0 }

// hasGarbage reports whether a pass should write the owner back.
func (f *folding) hasGarbage() bool {
	all := f.recent.lapsing
	all.include(lapsingOf(f.recent.changes.entries()))
	return all.due(f.now, f.thorough) || f.thorough && f.hidesRows()
}

func (f *folding) writeBack(tail []run) {
	changes := f.recent.changes.entries()
	for i := range tail {
		changes = overlay(tail[i].entries(), changes)
	}
	changes = f.withoutLapsed(changes, f.recent.top)
	if f.weight(changes) > f.foldsAt() || f.recent.lapsing.due(f.now, f.thorough) || f.thorough && f.hidesRows() {
		changes = f.fold(changes)
	}
	var value []byte
	if f.recent.changes = runOf(changes); len(changes) > 0 || f.recent.head != 0 {
		value = codec.Append(make([]byte, 0, sizeOf(changes)+64), &f.recent)
	}
	f.job.write(layout.Recent(f.place), cacheKey{place: f.place}, value)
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
	if f.recent.head != 0 {
		f.job.write(nil, cacheKey{f.place, f.recent.head}, nil)
	}
	changes, paged, left := f.ration(changes)
	kept, evicted := f.choose(f.withoutLapsed(overlay(changes, f.head.rows.entries()), 0))
	pages := f.rewritePages(overlay(evicted, paged))
	next := head{runOf(kept), pages, f.rewriteIndex(pages.len() > 0)}

	f.recent = recent{top: max(next.rows.top(), pages.top(pages.len()-1)), lapsing: lapsingOf(kept)}
	for i := range pages.len() {
		f.recent.lapsing.include(pages.at(i).lapsing)
	}
	var value []byte
	id := f.job.newID()
	if f.recent.top != 0 {
		value = codec.Append(make([]byte, 0, sizeOf(kept)+len(pages)+len(next.index.latest)+len(next.index.parts)+32), &next)
		f.recent.head, f.recent.headBytes = id, len(value)
	}
	f.job.write(layout.Head(f.place), cacheKey{f.place, id}, value)
	return left
}

// ration takes as many changes as one fold may. For each of those that may be to a paged
// row it returns a delete, since the new row need not go to a page again.
func (f *folding) ration(changes []entry) (taken, paged, left []entry) {
	pages, touched, last := f.head.pages, 0, -1
	for _, e := range changes {
		if page := pages.find(e.Revision); page < pages.len() && !f.head.rows.has(e.Revision) {
			if page != last {
				touched, last = touched+1, page
			}
			if touched > maxRewrites {
				left, f.unfinished = append(left, e), true
				continue
			}
			paged = append(paged, deletion(e.Revision))
		}
		taken = append(taken, e)
	}
	return taken, paged, left
}

// choose keeps a small owner whole. Of a larger one it keeps the newest row of each namespace,
// then the second newest, and so on while there is room.
func (f *folding) choose(rows []entry) (kept, evicted []entry) {
	if sizeOf(rows) <= f.sizes.head+f.sizes.page {
		return rows, nil
	}
	var byRank [keptRows][]int
	counts := map[memory.Namespace]int{}
	for i, e := range slices.Backward(rows) {
		ns := nameIn(e.Bytes).Namespace
		if rank := counts[ns]; rank < keptRows {
			byRank[rank], counts[ns] = append(byRank[rank], i), rank+1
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

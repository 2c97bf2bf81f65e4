package packed

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A value that the disk is asked for alone costs several times the CPU, and ten times the
// wait, of one among many. So whoever knows its next loads says so.

// A call's read waits behind so many pages, or the values of so many owners.
const expectedAtOnce = 32

func (o *owner) lacks(at extent) bool {
	return at.segment != 0 && !o.store.values.has(cacheKey{o.place, at.id()})
}

func (o *owner) expect(at extent) {
	if o.scrubber == nil && o.lacks(at) {
		o.store.keys.ExpectRead(at.segment, at.offset, at.size)
	}
}

// expectAllBut expects the values that the root leads to, since few queries end above the head.
func (o *owner) expectAllBut(loading extent) {
	o.expected = true
	for at := range o.root.values() {
		if at != loading {
			o.expect(at)
		}
	}
}

// A walk is the pages of a shelf that a reader has opened one after another, upward or downward.
type walk struct {
	page       loaded // the last
	last, step int
	length     int
	ahead      int // so many of the next are expected
}

func (o *owner) walkOf(s *shelf) *walk {
	if lacking := s.number + 1 - len(o.walks); lacking > 0 {
		o.walks = append(o.walks, make([]walk, lacking)...)
	}
	return &o.walks[s.number]
}

// nextPage is page for a walk. From that one's third on, it expects as many again as it has had.
func (o *owner) nextPage(s *shelf, i int) run {
	page, w := o.page(s, i), o.walkOf(s)
	switch step := i - w.last; {
	case step == 0:
	case step != w.step || step*step != 1:
		*w = walk{page: w.page, last: i, step: step, length: 2}
	default:
		if w.last, w.length, w.ahead = i, w.length+1, w.ahead-1; w.ahead <= 0 && o.keys != nil {
			w.ahead = min(w.length, expectedAtOnce)
			first := min(i+step, i+step*w.ahead)
			o.expectPages(s.pages, max(first, 0), min(first+w.ahead, s.pages.len()))
		}
	}
	return page
}

// expectPages joins those that lie side by side.
func (o *owner) expectPages(pages pageTable, first, end int) {
	for i := first; i < end; i++ {
		all := pages.at(i).at
		for ; i+1 < end && o.lacks(all) && pages.at(i+1).at.id() == all.id()+uint64(all.size); i++ {
			all.size += pages.at(i + 1).at.size
		}
		o.expect(all)
	}
}

// A tour is the owners whose rows a passing reader has gone through, one after another.
type tour struct {
	last, expected memory.Hash // up to there
	length         int
}

// expectNextOwners does for a tour what nextPage does for a walk.
func (s *source) expectNextOwners(place memory.Hash) {
	t := &s.tour
	if place == t.last {
		return
	}
	if place.Compare(t.last) < 0 {
		t.length = 0
	}
	if t.last, t.length = place, t.length+1; t.length < 3 || place.Compare(t.expected) < 0 {
		return
	}
	left := min(t.length, expectedAtOnce)
	for key, value := range s.keys.Scan(layout.RootsFrom(place)) {
		next := owner{source: s, place: layout.PlaceIn(key)}
		if t.expected = next.place; codec.Decode(value, &next.root) == nil && !next.root.ofAnnex() {
			next.expectAllBut(extent{})
		}
		if left--; left < 0 {
			return
		}
	}
}

// tours reports whether a Query is a passing reader's, and not of one row.
func (s *source) tours(q *Query) bool {
	return s.passing && s.scrubber == nil && s.keys != nil && !q.Named && q.From-q.Above > 1
}

// expectWalk comes before a tour's first page of a shelf, from which all are read downward.
func (o *owner) expectWalk(s *shelf, page int) {
	const first = 8 // about a batch of a re-key
	*o.walkOf(s) = walk{last: page + 1, step: -1, length: first, ahead: first}
	if page > 0 {
		o.expectPages(s.pages, max(page+1-first, 0), page+1)
	}
}

// expectValues comes some time before the write-back of a tail.
func (f *folding) expectValues(tail []run) {
	if bytesIn(tail) > f.sizes.head { // which is dear to flatten, and will be folded
		f.expectAllBut(extent{})
		return
	}
	p := f.planLinks(flatten(tail))
	size := int(f.root.recent.size) + sizeOf(p.others)
	for i, l := range p.live {
		if p.rewrites(f, i) {
			f.expect(l.at)
		}
	}
	if len(p.others) == 0 && !p.overflows && !f.mergesAnyway(tail) {
		return
	}
	if f.expect(f.root.recent); p.overflows || f.folds(size) {
		f.expect(f.root.head)
	}
}

func (j *Job) expectTails(from *source, first int) {
	for i := first; i < min(first+expectedAtOnce, len(j.places)); i++ {
		f := j.folding(from, j.places[i])
		f.openRoot()
		f.expectValues(j.tails[i])
	}
}

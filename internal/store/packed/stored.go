package packed

import (
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// These are the values on disk. Decoding one takes constant time, and points into it.

// A root leads to an owner's other values, and has what must be known without reading them.
// It is zero if the owner has none.
type root struct {
	recent, head extent
	// The recent run has deletes too, of rows in the head and the pages.
	recentLapsing lapsing
	recentLasting bool // it has a row that never lapses
	recentHides   bool // it has a revision that may also lie below

	// Of the head and the pages.
	top     uint64 // the highest revision
	lapsing lapsing
	shares  []byte // for each segment that has pages or parts, its number and their bytes

	// From store version 7 on.
	last  uint64 // no tier on disk has a higher revision; or zero, if that is unknown
	links links
}

func (r *root) ofAnnex() bool       { return isBody(r.last) }
func (r *root) ofLargeValues() bool { return annexOf(r.last) == LargeValues }

// noteLast comes before changes are stored. It leaves a root in its older form, unless told to or it is an annex's.
func (r *root) noteLast(changes []entry, newForm bool) {
	last := max(r.last, r.top)
	if len(changes) > 0 {
		last = max(last, changes[len(changes)-1].Revision)
	}
	if newForm || r.last != 0 || isBody(last) {
		r.last = last
	}
}

// values yields those that it leads to directly, in the order in which a Query opens them.
func (r *root) values() iter.Seq[extent] {
	return func(yield func(extent) bool) {
		if r.recent.segment != 0 && !yield(r.recent) {
			return
		}
		for l := range r.links.all() {
			if !yield(l.at) {
				return
			}
		}
		if r.head.segment != 0 {
			yield(r.head)
		}
	}
}

// Code is the binary form.
func (r *root) Code(c *codec.Coder) {
	r.recent.Code(c)
	r.head.Code(c)
	codec.Bools(c, &r.recentLasting, &r.recentHides)
	codec.Uint(c, &r.top)
	for _, at := range [...]*memory.Time{&r.recentLapsing.first, &r.recentLapsing.last, &r.lapsing.first, &r.lapsing.last} {
		codec.Word(c, at)
	}
	codec.Bytes(c, &r.shares)
	c.Require(len(r.shares)%8 == 0)
	if codec.Tail(c, r.last != 0) {
		codec.Uint(c, &r.last)
		codec.Bytes(c, &r.links)
	}
}

// Tiers tells tools which of its tiers an owner uses, from the value of its layout.Root.
func Tiers(stored []byte) (head, pages bool) {
	var r root
	return codec.Decode(stored, &r) == nil && r.head.segment != 0, len(r.shares) > 0
}

// NewTiers does the same for those of store version 7.
func NewTiers(stored []byte) (links, annex bool) {
	var r root
	return codec.Decode(stored, &r) == nil && len(r.links) > 0, r.ofAnnex()
}

// rootAbove returns the root of a head that has yet to be stored.
func rootAbove(h *head) root {
	r := root{top: h.rows.top(), shares: sharesOf(h)}
	r.lapsing, _ = h.rows.lapsing()
	for page := range h.allPages() {
		r.top = max(r.top, page.top)
		r.lapsing.include(page.lapsing)
	}
	return r
}

// eachShare tells how many of the owner's bytes lie in which segment.
func (r *root) eachShare(visit func(segment uint32, bytes int64)) {
	for at := range r.values() {
		visit(at.segment, int64(at.size))
	}
	for shares := r.shares; len(shares) > 0; shares = shares[8:] {
		visit(little.Uint32(shares), int64(little.Uint32(shares[4:])))
	}
}

func (r *root) bytes() (total int64) {
	r.eachShare(func(_ uint32, bytes int64) { total += bytes })
	return total
}

func sharesOf(h *head) (shares []byte) {
	bytes := map[uint32]uint32{}
	for page := range h.allPages() {
		bytes[page.at.segment] += page.at.size
	}
	for i := range h.index.parts.len() {
		at := h.index.parts.at(i)
		bytes[at.segment] += at.size
	}
	for _, segment := range slices.Sorted(maps.Keys(bytes)) {
		shares = little.AppendUint32(little.AppendUint32(shares, segment), bytes[segment])
	}
	return shares
}

func lasting(entries []entry) bool {
	return slices.ContainsFunc(entries, func(e entry) bool { return e.lasts() })
}

// lapsing is when the first and the last of some rows lapse, of those that ever do.
// It is zero if none does.
type lapsing struct{ first, last memory.Time }

func (l *lapsing) include(other lapsing) {
	if l.first == 0 || other.first != 0 && other.first < l.first {
		l.first = other.first
	}
	l.last = max(l.last, other.last)
}

func lapsingOf(entries []entry) (l lapsing) {
	for i := range entries {
		if at := entries[i].Lapses; at != memory.UntilErased {
			l.include(lapsing{at, at})
		}
	}
	return l
}

func (r *run) lapsing() (l lapsing, lasting bool) {
	for i := range r.len() {
		if at := r.slot(i).lapses(); at == memory.UntilErased {
			lasting = true
		} else {
			l.include(lapsing{at, at})
		}
	}
	return l, lasting
}

// due reports whether lapsed rows are worth a rewrite: all that ever will have lapsed or,
// for a thorough one, any has.
func (l lapsing) due(now memory.Time, thorough bool) bool {
	return l.first != 0 && (l.last <= now || thorough && l.first <= now)
}

// A head has no revision that a page has, and neither has deletes.
type head struct {
	rows    run
	pages   pageTable // of the mixed shelf
	index   index     // of all shelves
	shelves shelves   // the others, from store version 7 on
}

// Code is the binary form.
func (h *head) Code(c *codec.Coder) {
	h.rows.Code(c)
	codec.Bytes(c, &h.pages)
	codec.Bytes(c, &h.index.latest)
	codec.Bytes(c, &h.index.parts)
	c.Require(len(h.pages)%pageRefBytes == 0 && len(h.index.latest)%postingBytes == 0 && len(h.index.parts)%partRefBytes == 0)
	if codec.Tail(c, len(h.shelves) > 0) {
		codec.Bytes(c, &h.shelves)
	}
}

// A pageRef describes a page, which is a run. It has its shelf's revisions above the top of
// the page before it, up to its own.
type pageRef struct {
	top     uint64
	at      extent
	lapsing lapsing
	lasting bool // it has a row that never lapses
}

func (p pageRef) lapsed(now memory.Time) bool { return !p.lasting && p.lapsing.last <= now }

func (p pageRef) stream() stream {
	switch {
	case annexOf(p.top) == LargeValues:
		return valuePages
	case annexOf(p.top) == Embeddings:
		return embeddingPages
	case p.lapsing.first == 0:
		return lastingPages
	}
	return passingPages
}

// A pageTable is pageRefs by rising top.
type pageTable []byte

const pageRefBytes = 37

func (t pageTable) len() int { return len(t) / pageRefBytes }

// top is zero before the first page.
func (t pageTable) top(i int) uint64 {
	if i < 0 {
		return 0
	}
	return little.Uint64(t[i*pageRefBytes:])
}

func (t pageTable) at(i int) pageRef {
	b := t[i*pageRefBytes:][:pageRefBytes]
	return pageRef{
		top: little.Uint64(b), lapsing: lapsing{memory.Time(little.Uint64(b[8:])), memory.Time(little.Uint64(b[16:]))},
		at: extentAt(b[24:]), lasting: b[36] != 0,
	}
}

func (t pageTable) with(p pageRef) pageTable {
	for _, word := range [...]uint64{p.top, uint64(p.lapsing.first), uint64(p.lapsing.last)} {
		t = little.AppendUint64(t, word)
	}
	if t = append(p.at.appendTo(t), 0); p.lasting {
		t[len(t)-1] = 1
	}
	return t
}

// find returns the page that would have a revision, or the length if that is above them all.
func (t pageTable) find(revision uint64) int {
	return sort.Search(t.len(), func(i int) bool { return t.top(i) >= revision })
}

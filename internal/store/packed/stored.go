package packed

import (
	"sort"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// These are the values on disk. Decoding one takes constant time, and points into it.
// Heads and pages have ids that are never used again, so a cached one is never stale.

// recent is the root of an owner's values. It is zero if the owner has none.
type recent struct {
	changes run // with deletes of rows in the head and the pages

	// What a write-back or a Query must know of all below, without reading it.
	head      uint64 // its id, or zero
	headBytes int
	top       uint64 // the highest revision there
	lapsing   lapsing
}

// Code is the binary form.
func (r *recent) Code(c *codec.Coder) {
	r.changes.Code(c)
	codec.Uint(c, &r.head)
	codec.Int(c, &r.headBytes)
	codec.Uint(c, &r.top)
	codec.Int(c, &r.lapsing.first)
	codec.Int(c, &r.lapsing.last)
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

// due reports whether lapsed rows are worth a rewrite: all that ever will have lapsed or,
// for a thorough one, any has.
func (l lapsing) due(now memory.Time, thorough bool) bool {
	return l.first != 0 && (l.last <= now || thorough && l.first <= now)
}

// A head has no revision that a page has, and neither has deletes.
type head struct {
	rows  run
	pages pageTable
	index index
}

// Code is the binary form.
func (h *head) Code(c *codec.Coder) {
	h.rows.Code(c)
	codec.Bytes(c, &h.pages)
	codec.Bytes(c, &h.index.latest)
	codec.Bytes(c, &h.index.parts)
	c.Require(len(h.pages)%pageRefBytes == 0 && len(h.index.latest)%postingBytes == 0 && len(h.index.parts)%partRefBytes == 0)
}

// A pageRef describes a page, which is a run. It has the paged revisions above the top of
// the page before it, up to its own.
type pageRef struct {
	top, id uint64
	lapsing lapsing
	bytes   uint32
	lasting bool // it has a row that never lapses
}

func (p pageRef) lapsed(now memory.Time) bool { return !p.lasting && p.lapsing.last <= now }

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
		top: little.Uint64(b), id: little.Uint64(b[8:]),
		lapsing: lapsing{memory.Time(little.Uint64(b[16:])), memory.Time(little.Uint64(b[24:]))},
		bytes:   little.Uint32(b[32:]), lasting: b[36] != 0,
	}
}

func (t pageTable) with(p pageRef) pageTable {
	for _, word := range [...]uint64{p.top, p.id, uint64(p.lapsing.first), uint64(p.lapsing.last)} {
		t = little.AppendUint64(t, word)
	}
	if t = append(little.AppendUint32(t, p.bytes), 0); p.lasting {
		t[len(t)-1] = 1
	}
	return t
}

// find returns the page that would have a revision, or the length if that is above them all.
func (t pageTable) find(revision uint64) int {
	return sort.Search(t.len(), func(i int) bool { return t.top(i) >= revision })
}

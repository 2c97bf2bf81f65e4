package packed

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Departure reads a group's state as of one moment, for another node. It is for one goroutine at a time.
//
// A value goes as it is stored, unless it has rows that are deleted, replaced or lapsed. Those are
// left out: the other node may have confirmed their purge.
type Departure struct {
	snapshot *snapshot
	spans    []kv.Span // in order
	now      memory.Time
}

// Depart opens the state that lies in some spans. Its rows are in places, whose logged time is now.
func (s *Store) Depart(places wire.Range, now memory.Time, spansOf func(kv.Reader) []kv.Span) *Departure {
	d := &Departure{snapshot: s.snapshotOfRange(places), now: now}
	d.spans = slices.SortedFunc(slices.Values(spansOf(d.snapshot)), func(a, b kv.Span) int { return bytes.Compare(a.Start, b.Start) })
	return d
}

// Close returns the first read error. The blocks make a whole state only if there was none.
func (d *Departure) Close() error { return d.snapshot.Close() }

// Read appends pieces to a block until it has the size, and at least one. It begins at from, which is
// empty or what an earlier call has returned as next. After the last piece, next is empty.
func (d *Departure) Read(block, from []byte, size int) (_, next []byte) {
	w := &blockWriter{Coder: codec.Encoder(block), limit: max(size, len(block)+1)}
	first := sort.Search(len(d.spans), func(i int) bool { return bytes.Compare(d.spans[i].End, from) > 0 })
	for _, span := range d.spans[first:] {
		places, ofRows := layout.RangeOfRows(span)
		if bytes.Compare(from, span.Start) > 0 {
			span.Start = from
		}
		if ofRows {
			next = d.readOwners(w, span.Start, places.Last)
		} else {
			next = d.readPairs(w, span)
		}
		if next != nil {
			break
		}
	}
	return w.Buffer(), next
}

type blockWriter struct {
	codec.Coder
	limit int
}

func (w *blockWriter) room() int   { return w.limit - len(w.Buffer()) }
func (w *blockWriter) add(p piece) { p.Code(&w.Coder) }

func (d *Departure) readPairs(w *blockWriter, span kv.Span) (next []byte) {
	for key, value := range d.snapshot.Scan(span) {
		if w.room() <= 0 {
			return bytes.Clone(key)
		}
		w.add(piece{kind: pairPiece, key: key, value: value})
	}
	return nil
}

// readOwners goes by keys of packed rows that have a step in place of the revision. An owner's
// steps are its pages, the parts of its index, its head and each of its recent changes.
func (d *Departure) readOwners(w *blockWriter, from []byte, last uint32) (next []byte) {
	first, inverted, _ := layout.PackedRowIn(from)
	d.snapshot.holders(first, last, d.now, true, func(place memory.Hash) bool {
		step := 0
		if place == first {
			step = int(uint32(^inverted))
		}
		step, whole := d.readOwner(w, d.snapshot.ownerAt(place), step)
		if !whole {
			next = layout.PackedRow(place, ^uint64(step))
		}
		return whole && !d.snapshot.source.failed()
	})
	return next
}

func (d *Departure) readOwner(w *blockWriter, o *owner, step int) (next int, whole bool) {
	o.openRoot()
	o.openHead()
	changes, shelves, parts := o.changes(o.tail), slices.Collect(o.head.allShelves()), o.head.index.parts
	partsStep := 0
	for _, s := range shelves {
		partsStep += s.pages.len()
	}
	headStep := partsStep + parts.len()
	for ; step <= headStep+len(changes) && !o.failed(); step++ {
		if w.room() <= 0 {
			return step, false
		}
		p := piece{place: o.place}
		switch {
		case step < partsStep:
			p = d.pieceOfPage(o, shelves, step, changes)
		case step < headStep:
			p.kind, p.postings = partPiece, o.part(parts.at(step-partsStep))
		case step == headStep:
			p.kind, p.rows, p.postings = headPiece, d.living(o.head.rows, changes), o.head.index.latest
		default:
			stretch := firstFilling(changes[step-headStep-1:], w.room())
			p.kind, p.rows = recentPiece, d.living(runOf(stretch), nil)
			step += len(stretch) - 1
		}
		if !o.failed() && p.rows.len()+len(p.postings) > 0 {
			w.add(p)
		}
	}
	return 0, true
}

// pieceOfPage counts the pages through all shelves.
func (d *Departure) pieceOfPage(o *owner, shelves []shelf, i int, changes []entry) piece {
	for ; i >= shelves[0].pages.len(); shelves = shelves[1:] {
		i -= shelves[0].pages.len()
	}
	page := o.nextPage(&shelves[0], i)
	p := piece{kind: pagePiece, place: o.place, rows: d.living(page, changes)}
	if p.rows.len() < page.len() {
		p.postings = netOf(append(postingsOf(o.place, page.entries()), postingsOf(o.place, p.rows.entries())...))
	}
	if shelves[0].number != mixed && p.rows.len() > 0 { // the name of one that has lost all its rows must not travel
		p.kind, p.under = shelvedPiece, shelves[0].under
	}
	return p
}

// firstFilling returns as many entries as it takes to fill some room, or all.
func firstFilling(entries []entry, room int) []entry {
	n := 0
	for ; n < len(entries) && room > 0; n++ {
		room -= entries[n].size()
	}
	return entries[:n]
}

// living returns a run without the rows that have lapsed, or that newer changes hide.
func (d *Departure) living(r run, changes []entry) run {
	changes = upTo(changes, r.top())
	dead := func(revision uint64, lapses memory.Time) bool {
		_, hidden := slices.BinarySearchFunc(changes, revision, func(e entry, revision uint64) int { return cmp.Compare(e.Revision, revision) })
		return hidden || lapses <= d.now
	}
	for i := range r.len() {
		if dead(r.revision(i), r.slot(i).lapses()) {
			return runOf(slices.DeleteFunc(r.entries(), func(e entry) bool { return dead(e.Revision, e.Lapses) }))
		}
	}
	return r
}

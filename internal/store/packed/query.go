package packed

import (
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Query merges an owner's runs by revision. It opens a tier, or a page, only once that
// may hold the next row, so what the tail and the head can answer costs no more.

// MostIndexed is how many namespaces a Query may have, and still pass over other rows unread.
const MostIndexed = 4

// A filter is a Query, with the hashes that rule entries out.
type filter struct {
	Query
	terms  [MostIndexed]term     // of the name, or of the namespaces
	spaces [MostIndexed]spaceSet // of each term
	hashed int                   // so many; with none, every entry is a lead
}

func (f *filter) hash() {
	switch q := &f.Query; {
	case q.Named:
		f.terms[0], f.hashed = termOf(q.Place, q.Name), 1
	case len(q.Under) <= len(f.terms) && !slices.ContainsFunc(q.Under, memory.Namespace.IsRoot):
		for i, ns := range q.Under {
			f.terms[i] = spaceTerm(q.Place, ns)
			f.spaces[i] = f.terms[i].space()
		}
		f.hashed = len(q.Under)
	}
}

func (f *filter) mayBeIn(spaces spaceSet) bool {
	for _, want := range f.spaces[:f.hashed] {
		if spaces&want == want {
			return true
		}
	}
	return f.hashed == 0
}

// lead returns the last of a run's first n entries that may be selected, or -1.
func (f *filter) lead(r *run, n int) int {
	if f.Named {
		return f.namedLead(r, n)
	}
	if !f.mayBeIn(r.spaces) {
		return -1
	}
	for end := n * slotBytes; end > 0; end -= slotBytes {
		s := (*slot)(r.slots[end-slotBytes:])
		if s.revision() <= f.Above {
			break
		}
		if f.mayBeIn(s.spaces()) && s.lapses() > f.Now {
			return end/slotBytes - 1
		}
	}
	return -1
}

// namedLead has a loop of its own, since a put of a new name passes every slot of a long tail.
func (f *filter) namedLead(r *run, n int) int {
	first, name := 0, f.terms[0]
	if f.Above > 0 {
		first = min(r.upTo(f.Above), n)
	}
	for slots := r.slots[first*slotBytes : n*slotBytes]; len(slots) >= slotBytes; slots = slots[:len(slots)-slotBytes] {
		if s := (*slot)(slots[len(slots)-slotBytes:]); s.name() == name && s.lapses() > f.Now {
			return first + len(slots)/slotBytes - 1
		}
	}
	return -1
}

func (f *filter) selects(row []byte) bool {
	if f.Named {
		return nameIn(row) == f.Name
	}
	if len(f.Under) == 0 {
		return true
	}
	ns := nameIn(row).Namespace
	for _, scope := range f.Under {
		if scope.Covers(ns) {
			return true
		}
	}
	return false
}

// A cursor is at a run's next lead.
type cursor struct {
	run
	at   int
	next uint64 // its revision, or zero at the end
	warm int    // so many of its next leads have been fetched
	sum  byte   // keeps the compiler from dropping those loads
}

func (c *cursor) seek(f *filter, n int) {
	if c.at, c.next = f.lead(&c.run, n), 0; c.at >= 0 {
		c.next = c.revision(c.at)
	}
}

func (f *filter) cursor(r run) cursor {
	c := cursor{run: r}
	c.seek(f, r.upTo(f.From))
	return c
}

// each runs a Query. The runs that lie on top of the tail are a batch's own.
func (o *owner) each(q *Query, onTop []run, yield func(Row) bool) {
	f := filter{Query: *q}
	f.hash()
	cursors := make([]cursor, 0, 6+maxLinksWhereLed) // newest tier first
	for _, runs := range [...][]run{onTop, o.tail} {
		for _, r := range slices.Backward(runs) {
			cursors = append(cursors, f.cursor(r))
		}
	}
	below := descent{bound: q.From, above: math.MaxInt}
	shelves := make([]shelfDescent, 0, 2)
	// A query of all rows still opens the root, so that the cache has it for the next.
	if q.Above > 0 && len(o.tail) > 0 && o.tail[len(o.tail)-1].endsWithAll(q.From, q.Above) {
		below.bound = 0 // a put looks only among those since its leader's look
	}
	for !o.failed() {
		newest, revision := -1, q.Above
		for i := range cursors {
			if cursors[i].next > revision {
				newest, revision = i, cursors[i].next
			}
		}
		if below.bound > revision {
			cursors, shelves = below.step(o, &f, cursors, shelves)
			continue
		}
		if newest < 0 {
			return
		}
		c := &cursors[newest]
		if len(q.Under) > 0 {
			c.fetchAhead(&f)
		}
		row := c.row(c.at)
		if !hides(cursors[:min(newest, below.above)], revision) && f.selects(row.Bytes) && !yield(row) {
			return
		}
		for i := range cursors {
			if cursors[i].next == revision {
				cursors[i].seek(&f, cursors[i].at)
			}
		}
	}
}

func hides(newer []cursor, revision uint64) bool {
	for i := range newer {
		if newer[i].has(revision) {
			return true
		}
	}
	return false
}

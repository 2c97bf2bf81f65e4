package packed

import (
	"encoding/binary"
	"iter"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// If pages went by revision alone, a namespace's rows would lie in all of them, and whoever read or
// rewrote it would pay for all the others. So pages stand on shelves, and each shelf is for one namespace.
//
// A shelf is pages by rising revision, whose rows all lie under its namespace. Other rows under that may lie
// on other shelves. The pages of two shelves overlap in their revisions, so each lists those that it has.
type shelf struct {
	number int // in its head
	under  memory.Namespace
	pages  pageTable
	lists  []byte // of each page, its stretches of consecutive revisions
	ends   []byte // of each of those lists, in 4 bytes
}

// mixed is the number of the shelf that has no lists, and any namespace. It has an annex's pages,
// and those from before store version 7.
const mixed = 0

// shelves are in their binary form.
type shelves []byte

func (s *shelf) code(c *codec.Coder) {
	s.under.Code(c)
	codec.Bytes(c, &s.pages)
	codec.Bytes(c, &s.lists)
	codec.Bytes(c, &s.ends)
	c.Require(len(s.pages)%pageRefBytes == 0 && len(s.ends) == 4*s.pages.len())
}

// allShelves begins with the mixed one, which may be empty.
func (h *head) allShelves() iter.Seq[shelf] {
	return func(yield func(shelf) bool) {
		c := codec.Decoder(h.shelves)
		for s := (shelf{pages: h.pages}); !c.Failed() && yield(s) && len(c.Buffer()) > 0; {
			s.number++
			s.code(&c)
		}
	}
}

// setShelves leaves out those that are empty.
func (h *head) setShelves(all []shelf) {
	c := codec.Encoder(nil)
	for _, s := range all {
		if s.number == mixed {
			h.pages = s.pages
		} else if s.pages.len() > 0 {
			s.code(&c)
		}
	}
	h.shelves = c.Buffer()
}

func (h *head) hasPages() bool { return len(h.pages)+len(h.shelves) > 0 }

// allPages yields those of all shelves.
func (h *head) allPages() iter.Seq[pageRef] {
	return func(yield func(pageRef) bool) {
		for s := range h.allShelves() {
			for i := range s.pages.len() {
				if !yield(s.pages.at(i)) {
					return
				}
			}
		}
	}
}

// emptied returns the shelf without its pages.
func (s *shelf) emptied() shelf { return shelf{number: s.number, under: s.under} }

// add appends a new page.
func (s *shelf) add(ref pageRef, rows []entry) {
	if s.number != mixed {
		s.lists = appendList(s.lists, rows)
	}
	s.endPage(ref)
}

// keep appends a page of another shelf.
func (s *shelf) keep(from *shelf, page int) {
	if s.number != mixed {
		s.lists = append(s.lists, from.list(page)...)
	}
	s.endPage(from.pages.at(page))
}

func (s *shelf) endPage(ref pageRef) {
	if s.pages = s.pages.with(ref); s.number != mixed {
		s.ends = little.AppendUint32(s.ends, uint32(len(s.lists)))
	}
}

func (s *shelf) list(page int) []byte {
	start, end := uint32(0), little.Uint32(s.ends[4*page:])
	if page > 0 {
		start = little.Uint32(s.ends[4*page-4:])
	}
	return s.lists[start:end]
}

// appendList goes down from a page's top. Each stretch has its distance from the one above,
// with a bit that says whether its length follows. So a row takes a byte at most, unless its namespace is rare.
func appendList(list []byte, rows []entry) []byte {
	above := rows[len(rows)-1].Revision
	for i := len(rows) - 1; i >= 0; i-- {
		high := rows[i].Revision
		for i > 0 && rows[i-1].Revision == rows[i].Revision-1 {
			i--
		}
		if low := rows[i].Revision; low == high {
			list = binary.AppendUvarint(list, (above-high)<<1)
		} else {
			list = binary.AppendUvarint(binary.AppendUvarint(list, (above-high)<<1|1), high-low)
		}
		above = rows[i].Revision
	}
	return list
}

// highest returns a page's highest revision up to a bound, or zero. Of a mixed page it knows only the top.
func (s *shelf) highest(page int, bound uint64) uint64 {
	low := s.pages.top(page)
	if s.number == mixed || low <= bound {
		return min(low, bound)
	}
	for c := codec.Decoder(s.list(page)); len(c.Buffer()) > 0 && !c.Failed(); {
		var gap, length uint64
		if codec.Uint(&c, &gap); gap&1 != 0 {
			codec.Uint(&c, &length)
		}
		high := low - gap>>1
		if low = high - length; low <= bound {
			return min(high, bound)
		}
	}
	return 0
}

// pageWith returns the page that has a revision or, on the mixed shelf, that would have it.
func (s *shelf) pageWith(revision uint64) (page int, found bool) {
	page = s.pages.find(revision)
	return page, page < s.pages.len() && s.highest(page, revision) == revision
}

// holds reports whether a paged revision lies on one of the head's shelves.
func (h *head) holds(s *shelf, revision uint64) bool {
	if s.number == mixed {
		for other := range h.allShelves() {
			if _, found := other.pageWith(revision); found && other.number != mixed {
				return false
			}
		}
	}
	_, found := s.pageWith(revision)
	return found
}

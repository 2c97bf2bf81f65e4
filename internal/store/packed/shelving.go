package packed

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A row goes to the shelf of its namespace. An owner may have thousands of those, as of conversations,
// so past these bounds it goes to that of its first label, and last to that of the root. No answer depends on the choice.
const (
	maxShelves           = 32 // beside the root's and the mixed one
	maxShelvesForDeep    = 20 // so many leave no room for another below a first label
	maxShelvesUnderLabel = 8
	// A fold that changes so many rows of mixed pages deals all rows of those pages out to other shelves.
	// For fewer, it would rewrite a page of each shelf in place of one.
	sortsOutAt = 8
)

// A shelving is a shelf, and what a fold has for it.
type shelving struct {
	shelf
	rows, deletes []entry
	lastChanged   int // page, or -1
}

func (f *folding) openShelves() {
	f.shelves = f.shelves[:0]
	for s := range f.head.allShelves() {
		f.shelves = append(f.shelves, shelving{shelf: s, lastChanged: -1})
	}
}

// locate returns nil if no page can have a revision.
func (f *folding) locate(revision uint64) (_ *shelving, page int) {
	for i := range slices.Backward(f.shelves) { // the mixed one last, which only guesses
		if page, found := f.shelves[i].pageWith(revision); found {
			return &f.shelves[i], page
		}
	}
	return nil, 0
}

// rewriteShelves applies their deletes, and adds some rows.
func (f *folding) rewriteShelves(rows []entry) (next []shelf) {
	if old := &f.shelves[mixed]; f.root.ofAnnex() || !f.newForms && len(f.shelves) == 1 {
		old.rows = rows
	} else if f.victims == nil && len(old.deletes) >= sortsOutAt {
		f.deal(overlay(rows, f.sortOut(old)))
	} else {
		f.deal(rows)
	}
	for i := range f.shelves {
		s := &f.shelves[i]
		next = append(next, f.rewritePages(&s.shelf, overlay(s.rows, s.deletes)))
	}
	return next
}

// sortOut takes the pages that have deletes off a shelf, and returns their other rows.
func (f *folding) sortOut(s *shelving) (rows []entry) {
	rest := s.emptied()
	for i := range s.pages.len() {
		if its := upTo(s.deletes, s.pages.top(i)); len(its) == 0 {
			rest.keep(&s.shelf, i)
		} else {
			rows, s.deletes = append(rows, f.takePage(&s.shelf, i, its)...), s.deletes[len(its):]
		}
	}
	s.shelf = rest
	return rows
}

func (f *folding) deal(rows []entry) {
	var last memory.Namespace
	to := -1
	for _, e := range rows {
		if ns := nameIn(e.Bytes).Namespace; to < 0 || ns != last {
			last, to = ns, f.shelfFor(ns)
		}
		f.shelves[to].rows = append(f.shelves[to].rows, e)
	}
}

// shelfFor adds the shelf if that is new.
func (f *folding) shelfFor(ns memory.Namespace) int {
	var label memory.Namespace
	for label = range ns.Prefixes() {
		break
	}
	all, underLabel := len(f.shelves)-1, 0
	for _, s := range f.shelves {
		if label.Covers(s.under) {
			underLabel++
		}
	}
	for _, choice := range [...]struct {
		under   memory.Namespace
		hasRoom bool
	}{{ns, all < maxShelvesForDeep && underLabel < maxShelvesUnderLabel}, {label, all < maxShelves}, {memory.Namespace{}, true}} {
		if i := slices.IndexFunc(f.shelves, func(s shelving) bool { return s.number != mixed && s.under == choice.under }); i >= 0 {
			return i
		}
		if choice.hasRoom {
			f.shelves = append(f.shelves, shelving{shelf: shelf{number: len(f.shelves), under: choice.under}})
			break
		}
	}
	return len(f.shelves) - 1
}

package packed

// A descent is a Query's way down through what is on disk.
type descent struct {
	bound uint64 // nothing unopened has a selected row above this revision
	next  tier
	above int // so many cursors come before those of pages, which hide nothing
}

type tier uint8

const (
	openRecent tier = iota
	openHead
	openPages
)

// step lowers the bound, or opens what lies at it. Each of the shelves has a cursor, for one page after another.
func (d *descent) step(o *owner, f *filter, cursors []cursor, shelves []shelfDescent) ([]cursor, []shelfDescent) {
	switch d.next {
	case openRecent:
		if o.openRoot(); o.tours(&f.Query) && !isBody(f.Above) {
			o.expectNextOwners(o.place)
		}
		d.bound, d.next = min(d.bound, o.root.top), openHead
		return o.linkCursors(f, append(cursors, f.cursor(o.recent()))), shelves
	case openHead:
		o.openHead()
		cursors = append(cursors, f.cursor(o.head.rows))
		d.above, d.next = len(cursors), openPages
		for s := range o.head.allShelves() {
			if some, all := f.takesFrom(&s); some {
				top := min(d.bound, s.pages.top(s.pages.len()-1))
				cursors, shelves = append(cursors, cursor{}), append(shelves, shelfDescent{shelf: s, indexed: !all, bound: top})
			}
		}
	case openPages:
		i := highestOf(shelves)
		shelves[i].step(o, f, &cursors[d.above+i])
	}
	if d.bound = 0; len(shelves) > 0 {
		d.bound = shelves[highestOf(shelves)].bound
	}
	return cursors, shelves
}

// highestOf takes the later of equals, so that the mixed shelf opens no page for a row that another has.
func highestOf(shelves []shelfDescent) (highest int) {
	for i := range shelves {
		if shelves[i].bound >= shelves[highest].bound {
			highest = i
		}
	}
	return highest
}

// takesFrom reports whether a shelf may have selected rows, and whether the index could rule none of its pages out.
func (f *filter) takesFrom(s *shelf) (some, all bool) {
	switch {
	case s.pages.len() == 0:
		return false, false
	case f.Named:
		return s.under.Covers(f.Name.Namespace), false
	}
	some = len(f.Under) == 0
	for _, ns := range f.Under {
		if ns.Covers(s.under) {
			return true, true
		}
		some = some || s.under.Covers(ns)
	}
	return some, f.hashed == 0
}

// A shelfDescent is the way down one shelf.
type shelfDescent struct {
	shelf
	indexed bool
	bound   uint64
	page    int
	found   bool   // the page has a lead
	unasked uint64 // the index has none for the page above this revision; or zero
}

func (d *shelfDescent) step(o *owner, f *filter, c *cursor) {
	if !d.found {
		d.findPage(o, f)
		return
	}
	if o.walkOf(&d.shelf).step == 0 && o.tours(&f.Query) && !d.indexed {
		o.expectWalk(&d.shelf, d.page)
	}
	*c = f.cursor(o.nextPage(&d.shelf, d.page))
	d.bound, d.found = d.pages.top(d.page-1), false
}

func (d *shelfDescent) findPage(o *owner, f *filter) {
	page := d.pages.find(d.bound)
	for page >= 0 && d.pages.at(page).lapsed(f.Now) {
		page--
	}
	if page < 0 {
		d.bound = 0
		return
	}
	// A namespace's posting is of a page's newest row, which may lie above the bound.
	lead, below := d.pages.top(page), d.pages.top(page-1)
	if d.indexed {
		if page == d.page && d.unasked != 0 {
			lead = d.unasked
		}
		lead = f.posted(o, lead, below)
	}
	d.page, d.unasked = page, 0
	switch {
	case lead <= below:
		d.bound = lead
	case d.indexed && !o.head.holds(&d.shelf, lead):
		d.bound, d.unasked = min(d.bound, lead-1), lead-1
	default:
		d.bound = max(d.highest(page, min(d.bound, lead)), below)
		d.found = d.bound > below
	}
}

// posted is an owner's, for any of its terms.
func (f *filter) posted(o *owner, upTo, floor uint64) (lead uint64) {
	for _, t := range f.terms[:f.hashed] {
		lead = max(lead, o.posted(t, upTo, floor))
	}
	return lead
}

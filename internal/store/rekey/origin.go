package rekey

import "github.com/lanternway/lethe/internal/base/memory"

// Origin returns what the row with a live name was called before any migration,
// had it existed. That stays the same through all later ones, and no other row of
// the owner has it.
func (h *History) Origin(live memory.Name) memory.Source {
	if h.renamesRows() {
		live, _ = h.rowsOf(live.Owner).origin(live, len(h.rows))
	}
	return live.Source()
}

// Current undoes Origin, given a live name of the owner. While a migration is open
// it returns the old name. If one has given the row's name to another, it returns
// that name and false.
func (h *History) Current(owner string, origin memory.Source) (_ memory.Name, live bool) {
	if !h.renamesRows() {
		return origin.Of(owner), true
	}
	return h.rowsOf(owner).follow(origin.Of(owner), 0, len(h.rows))
}

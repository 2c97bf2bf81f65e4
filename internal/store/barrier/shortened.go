package barrier

import "github.com/lanternway/lethe/internal/base/memory"

// Shortened returns a revision after which no write has brought a record's deadline forward.
// Without it, a reader who has noted the deadlines could miss a record that was replaced by one
// which has since expired.
func (o *Owner) Shortened() uint64 {
	if !o.Plain {
		return o.state.Revision
	}
	return o.state.Shortened
}

// End deletes a live row whose lifetime a write has cut down to nothing. No row and no epoch tells of that,
// so from store version 5 on it takes a revision, as any other write does that shortens a lifetime.
func (o *Owner) End(row *Row) {
	if o.Delete(row, Expired); o.Plain {
		o.state.Shortened = o.takeRevision()
	}
}

// moveDeadline notes that the latest write has replaced one deadline by another.
func (o *Owner) moveDeadline(from, to memory.Time) {
	if to < from && o.Plain {
		o.state.Shortened = o.state.Revision
	}
}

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

// moveDeadline notes that the latest write has replaced one deadline by another.
func (o *Owner) moveDeadline(from, to memory.Time) {
	if to < from && o.Plain {
		o.state.Shortened = o.state.Revision
	}
}

package backup

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Reopens reports whether the note only says that an owner's closing has ended.
func (n *Note) Reopens() bool { return n.ClosedUntil != 0 && n.Epoch == 0 }

// lastClosing returns the end that an owner's notes, by time, have last given its closing, or zero.
func lastClosing(notes []Note) memory.Time {
	for _, note := range slices.Backward(notes) {
		if note.ClosedUntil != 0 {
			return note.ClosedUntil
		}
	}
	return 0
}

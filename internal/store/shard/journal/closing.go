package journal

import (
	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Closing adds to the note of an owner's erase, so that no restore finds the one without the other.
func (n *Notes) Closing(end memory.Time) {
	if n.on {
		n.notes[len(n.notes)-1].ClosedUntil = end
	}
}

// Reopening notes that any closing ends now.
func (n *Notes) Reopening() {
	if n.on {
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: n.owner.Place(), ClosedUntil: n.time})
	}
}

// Subject adds to the note of an owner's erase what its evidence has for proofs.
func (n *Notes) Subject(subject memory.Hash) {
	if n.on {
		n.notes[len(n.notes)-1].Subject = subject
	}
}

package journal

import "github.com/lanternway/lethe/internal/backup"

// Closing adds to the note of an owner's erase, so that no restore finds the one without the other.
func (n *Notes) Closing() {
	if n.on {
		n.notes[len(n.notes)-1].Closes = true
	}
}

// Reopening notes that the owner is open from now on. Its answer waits for the note.
func (n *Notes) Reopening(openNames []int) {
	if n.on {
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: n.owner.Place(), Reopens: true, OpenNames: openNames})
	}
}

package journal

import (
	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
)

// These are the notes of imports in store version 4.

// Rekeyed notes an import that a restore would lose, and with it all that ties an erase of the copy to its other names.
func (n *Notes) Rekeyed(name memory.Name, renames int) {
	if !n.on {
		return
	}
	if len(n.notes) == 0 || !n.notes[len(n.notes)-1].Rekeyed {
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: n.owner.Place(), Rekeyed: true})
	}
	if n.owner.Names.Origin(name) == name.Source() {
		n.notes[len(n.notes)-1].Renames = uint64(renames)
	}
}

// Closure notes evidence that closes an owner's name to a cluster. A restore makes such evidence of a deadline's note.
func (n *Notes) Closure(scope memory.Hash) {
	if n.on {
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: n.owner.Place(), Scope: scope, Deadline: n.time})
	}
}

package backup

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// An erased is an erase of a known owner, in a sixth of the size of its Note.
type erased struct {
	scope memory.Hash
	epoch uint64
	time  memory.Time
}

func (n *Note) erased() erased { return erased{n.Scope, n.Epoch, n.Time} }

// isPlainErase reports whether erased has all that the note says.
func (n *Note) isPlainErase() bool { return n.Epoch != 0 && !n.Derived && !n.Closes && n.excess == 0 }

// withErases adds those among the notes to some that have been folded, and sorts all by epoch.
func withErases(folded []erased, notes []Note) []erased {
	for i := range notes {
		if notes[i].Epoch != 0 {
			folded = append(folded, notes[i].erased())
		}
	}
	slices.SortFunc(folded, func(a, b erased) int { return cmp.Compare(a.epoch, b.epoch) })
	return folded
}

// dossierOf sorts the erases by scope, and looks them up there. A map would take twice their room again.
func dossierOf(place memory.Hash, erases []erased) erase.Dossier {
	if len(erases) == 0 {
		return erase.Dossier{}
	}
	slices.SortFunc(erases, func(a, b erased) int { return cmp.Or(a.scope.Compare(b.scope), cmp.Compare(b.epoch, a.epoch)) })
	return erase.InOrder(place, uint64(len(erases)), func(scope memory.Hash) uint64 {
		at := sort.Search(len(erases), func(i int) bool { return erases[i].scope.Compare(scope) >= 0 })
		if at < len(erases) && erases[at].scope == scope {
			return erases[at].epoch
		}
		return 0
	})
}

package journal

import (
	"slices"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
)

// owedErases is the part of an Overdue that has the erases.
type owedErases struct {
	byPlace map[memory.Hash][]owedErase // oldest first
	count   int
	rest    uint64 // the last note of those beyond maxOverdue
}

type owedErase struct{ note, epoch uint64 }

func (e *owedErases) add(number uint64, note backup.Note) {
	if e.count >= maxOverdue {
		e.rest = number
		return
	}
	if e.byPlace == nil {
		e.byPlace = map[memory.Hash][]owedErase{}
	}
	e.count++
	e.byPlace[note.Place] = append(e.byPlace[note.Place], owedErase{number, note.Epoch})
}

func (e *owedErases) forget(shipped uint64) {
	for place, owed := range e.byPlace {
		left := slices.DeleteFunc(owed, func(erase owedErase) bool { return erase.note <= shipped })
		e.count -= len(owed) - len(left)
		if e.byPlace[place] = left; len(left) == 0 {
			delete(e.byPlace, place)
		}
	}
}

// ShippedEpoch returns the last of an owner's epochs, up to a given one, whose evidence the target is sure to have.
// That is zero where the index cannot tell.
func (o *Overdue) ShippedEpoch(s Shard, place memory.Hash, epoch uint64) uint64 {
	shipped := max(o.shipped, s.Journal.Shipped)
	if o.stream != s.Journal.Stream || o.Lacks(s) || o.erases.rest > shipped {
		return 0
	}
	for _, erase := range o.erases.byPlace[place] {
		if erase.note > shipped {
			return min(epoch, erase.epoch-1)
		}
	}
	return epoch
}

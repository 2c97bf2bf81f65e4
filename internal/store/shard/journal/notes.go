package journal

import (
	"slices"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// Notes are those of one request. They enter the journal only if it succeeds.
type Notes struct {
	on    bool
	fence memory.Version
	time  memory.Time
	owner *barrier.Owner
	notes []backup.Note

	oldestBackup memory.Time // that is kept
}

// Begin is for a request that applies at some store fence and logged time.
func (j *Journal) Begin(o *barrier.Owner, fence memory.Version, now memory.Time, kept wire.Keeping) Notes {
	return Notes{on: j.On(), fence: fence, time: now, owner: o, oldestBackup: kept.Oldest}
}

// Erase is given the live name that the erase reached, so that a restore need not resolve
// a retired one. Sources are those of the derived records that it may have taken, if any.
func (n *Notes) Erase(scope memory.Hash, sources []memory.Hash) {
	if !n.on {
		return
	}
	note := backup.Note{Time: n.time, Place: n.owner.Place(), Scope: scope, Epoch: n.owner.Epoch(), Derived: len(sources) > 0}
	if n.owner.Whole {
		note.Sources = sources
	}
	n.notes = append(n.notes, note)
}

// Describe adds what the feed shows to the note of an erase, so that a repair can enter it there.
func (n *Notes) Describe(epoch uint64, facts wire.ErasureFacts) {
	if n.on && n.fence >= memory.NotedReceipts {
		at := slices.IndexFunc(n.notes, func(note backup.Note) bool { return note.Epoch == epoch })
		n.notes[at].Erasure = new(facts)
	}
}

func (n *Notes) scopeOf(record barrier.Live) memory.Hash {
	return erase.Scope(n.owner.Hasher, n.owner.Place(), record.Name().Namespace, record.Name().Key)
}

// Deadline notes a write that ends a record sooner than the row it replaces,
// which a backup may hold.
func (n *Notes) Deadline(replaced barrier.Live, deadline memory.Time) {
	if o := n.owner; n.on && deadline < replaced.OwnDeadline() {
		scope := n.scopeOf(replaced)
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: o.Place(), Scope: scope, Deadline: deadline})
		if p := replaced.Pedigree(); p != nil && p.Record != (memory.Hash{}) && n.fence < memory.PlainVersion { // all that ties a copy to its other names, if a restore loses its import
			n.notes = append(n.notes, backup.Note{Time: n.time, Place: o.Place(), Scope: p.Record, Deadline: deadline})
		}
	}
}

// Lineage notes a write that gives a record an ancestor which the row that it
// replaces lacks. A restore could not tell that an erase of it covers that row.
// From store version 6 it says which, and notes a write that drops one too.
func (n *Notes) Lineage(replaced barrier.Live, lineage barrier.Lineage) {
	if !n.on {
		return
	}
	o, had := n.owner, replaced.Lineage()
	drops := o.Whole && !lineage.Includes(had)
	if !drops && had.Includes(lineage) {
		return
	}
	note := backup.Note{Time: n.time, Place: o.Place(), Scope: n.scopeOf(replaced), Derived: true, Anew: drops}
	if drops {
		note.Sources = o.ScopesOf(lineage)
	} else if o.Whole {
		note.Sources = o.ScopesOf(lineage.Without(had))
	}
	n.notes = append(n.notes, note)
}

// Lifetime notes a write that ends a shared lifetime sooner.
func (n *Notes) Lifetime(scope memory.Hash, deadline memory.Time) {
	if n.on {
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: n.owner.Place(), Scope: scope, Lifetime: scope, Deadline: deadline})
	}
}

// Word notes the deadline that a line gives a name or a thread, or takes from a write here. A restore would lose it, and then take an older line.
func (n *Notes) Word(scope memory.Hash, word erase.Word, here bool) {
	if n.on {
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: n.owner.Place(), Scope: scope, Word: &backup.NotedWord{At: int64(word.At), Deadline: int64(word.Deadline), Here: here}})
	}
}

// Sharing notes a write that has a record share a lifetime which the row that it replaces does not.
// A restore could not tell that the end of that lifetime is that row's too. From store version 6 on, Outcome does so.
func (n *Notes) Sharing(replaced barrier.Live, origin *memory.Namespace) {
	if o := n.owner; n.on && !o.Whole && origin != nil && !replaced.Shares(origin) {
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: o.Place(), Scope: n.scopeOf(replaced), Lifetime: o.LifetimeScope(o.Place(), *origin)})
	}
}

// Outcome follows Deadline, with the lifetime that the record shares by now, or nil. It leaves a note
// where a restore would otherwise go by a thread that the record has left, or by a deadline that it has outlived.
func (n *Notes) Outcome(replaced barrier.Live, origin *memory.Namespace, deadline memory.Time) {
	o, before := n.owner, replaced.OwnDeadline()
	if !n.on || !o.Whole {
		return
	}
	extended := origin == nil && deadline > before && n.mayBeBackedUp(replaced.CutAt())
	shortenedWithThread := origin != nil && deadline < before // whose extension must lift the note of Deadline
	if extended || shortenedWithThread || !replaced.Shares(origin) {
		note := backup.Note{Time: n.time, Place: o.Place(), Scope: n.scopeOf(replaced), Until: int64(deadline)}
		if origin != nil {
			note.Lifetime = o.LifetimeScope(o.Place(), *origin)
		}
		n.notes = append(n.notes, note)
	}
}

// Extension is Outcome for a shared lifetime itself, and is given its deadline before the write.
func (n *Notes) Extension(origin memory.Namespace, before memory.Time) {
	if o := n.owner; n.on && o.Whole && o.SharedDeadline(origin) > before && n.mayBeBackedUp(o.SharedCutAt(origin)) {
		scope := o.LifetimeScope(o.Place(), origin)
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: o.Place(), Scope: scope, Lifetime: scope, Until: int64(o.SharedDeadline(origin))})
	}
}

// mayBeBackedUp reports whether there was a shortening, and a restore may still read its note.
func (n *Notes) mayBeBackedUp(cutAt memory.Time) bool {
	return cutAt != 0 && n.oldestBackup <= cutAt.Add(wire.ClockSlack)
}

// Record journals the notes of a request that has succeeded, and returns the
// last that its answer must wait for.
func (j *Journal) Record(b kv.Batch, n *Notes) (last uint64) {
	for _, note := range n.notes {
		j.Append(b, note)
		switch {
		case note.Epoch != 0:
			last = j.Last.Note
		case note.Until != 0: // whose loss is that of any write
		case !note.Derived && !note.Rekeyed && !note.Joins(): // which matter only to a later note, and that waits for them
			last, j.Shortened = j.Last.Note, j.Last.Note
		}
	}
	return last
}

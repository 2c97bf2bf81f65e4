package journal

import (
	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
)

// Notes are those of one request. They enter the journal only if it succeeds.
type Notes struct {
	on    bool
	fence memory.Version
	time  memory.Time
	owner *barrier.Owner
	notes []backup.Note
}

// Begin is for a request that applies at some store fence and logged time.
func (j *Journal) Begin(o *barrier.Owner, fence memory.Version, now memory.Time) Notes {
	return Notes{on: j.On(), fence: fence, time: now, owner: o}
}

// Erase is given the live name that the erase reached, so that a restore
// need not resolve a retired one.
func (n *Notes) Erase(scope memory.Hash, cascade bool) {
	if n.on {
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: n.owner.Place(), Scope: scope, Epoch: n.owner.Epoch(), Derived: cascade})
	}
}

// Deadline notes a write that ends a record sooner than the row it replaces,
// which a backup may hold.
func (n *Notes) Deadline(replaced barrier.Live, deadline memory.Time) {
	if o, name := n.owner, replaced.Name(); n.on && deadline < replaced.OwnDeadline() {
		scope := erase.Scope(o.Hasher, o.Place(), name.Namespace, name.Key)
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: o.Place(), Scope: scope, Deadline: deadline})
		if p := replaced.Pedigree(); p != nil && p.Record != (memory.Hash{}) && n.fence < memory.PlainVersion { // all that ties a copy to its other names, if a restore loses its import
			n.notes = append(n.notes, backup.Note{Time: n.time, Place: o.Place(), Scope: p.Record, Deadline: deadline})
		}
	}
}

// Lineage notes a write that gives a record an ancestor which the row that it
// replaces lacks. A restore could not tell that an erase of it covers that row.
func (n *Notes) Lineage(replaced barrier.Live, lineage barrier.Lineage) {
	if o, name := n.owner, replaced.Name(); n.on && !replaced.Lineage().Includes(lineage) {
		scope := erase.Scope(o.Hasher, o.Place(), name.Namespace, name.Key)
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: o.Place(), Scope: scope, Derived: true})
	}
}

// Lifetime notes a write that ends a shared lifetime sooner.
func (n *Notes) Lifetime(scope memory.Hash, deadline memory.Time) {
	if n.on {
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: n.owner.Place(), Scope: scope, Lifetime: scope, Deadline: deadline})
	}
}

// Sharing notes a write that has a record share a lifetime which the row that it replaces
// does not. A restore could not tell that the end of that lifetime is that row's too.
func (n *Notes) Sharing(replaced barrier.Live, origin *memory.Namespace) {
	if o, name, had := n.owner, replaced.Name(), replaced.ExpiresWith(); n.on && origin != nil && (had == nil || *had != *origin) {
		scope := erase.Scope(o.Hasher, o.Place(), name.Namespace, name.Key)
		n.notes = append(n.notes, backup.Note{Time: n.time, Place: o.Place(), Scope: scope, Lifetime: o.LifetimeScope(o.Place(), *origin)})
	}
}

// Record journals the notes of a request that has succeeded, and returns the
// last that its answer must wait for.
func (j *Journal) Record(b kv.Batch, n *Notes) (last uint64) {
	for _, note := range n.notes {
		j.Append(b, note)
		switch {
		case note.Epoch != 0:
			last = j.Last.Note
		case !note.Derived && !note.Rekeyed && !note.Joins(): // which matter only to a later note, and that waits for them
			last, j.Shortened = j.Last.Note, j.Last.Note
		}
	}
	return last
}

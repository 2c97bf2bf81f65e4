package packed

import (
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// An Annex holds an owner's bodies of one kind: what is too large to lie in a row. A store of keys
// would copy those at each compaction, and among the rows every scan and every fold would carry them.
//
// A body is stored as a row without a name, at a place beside its owner's. So it has the same log,
// snapshots and purges as any row. Its revision begins with the Annex's two bits, which no other has.
type Annex uint64

// The kinds of bodies.
const (
	LargeValues Annex = 3 << 62
	Embeddings  Annex = 2 << 62
)

// annexOf returns zero for the revision of a row that is no body.
func annexOf(revision uint64) Annex {
	if revision < uint64(Embeddings) {
		return 0
	}
	return Annex(revision) & LargeValues
}

func isBody(revision uint64) bool { return annexOf(revision) != 0 }

// beside returns the place of an owner's Annex. For the zero Annex that is the owner's own.
func (a Annex) beside(place memory.Hash) memory.Hash {
	switch embeddings, largeValues := layout.Annexes(place); a {
	case Embeddings:
		return embeddings
	case LargeValues:
		return largeValues
	}
	return place
}

// Set stores a copy of a body, in place of any with that revision. It stays until it is deleted.
func (a Annex) Set(b Batch, place memory.Hash, revision uint64, body []byte) {
	b.SetRow(a.beside(place), Row{uint64(a) | revision, memory.UntilErased, body})
}

// Delete deletes one.
func (a Annex) Delete(b Batch, place memory.Hash, revision uint64) {
	b.DeleteRow(a.beside(place), uint64(a)|revision)
}

// Get returns a body, or nil. Its bytes never change.
func (a Annex) Get(r Reader, place memory.Hash, revision uint64) []byte {
	revision |= uint64(a)
	row, _ := r.Newest(Query{Place: a.beside(place), From: revision, Above: revision - 1})
	return row.Bytes
}

// opened has the owners that a reader has last opened, since it goes to and fro between rows and their bodies.
type opened struct {
	owners [3]*owner
	next   int
}

func (last *opened) find(place memory.Hash) *owner {
	for _, o := range last.owners {
		if o != nil && o.place == place {
			return o
		}
	}
	return nil
}

func (last *opened) add(o *owner) *owner {
	last.owners[last.next] = o
	last.next = (last.next + 1) % len(last.owners)
	return o
}

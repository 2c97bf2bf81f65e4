package barrier

import (
	"encoding/binary"
	"iter"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// A source is where an Owner finds what is stored: under keys, or in a Head. It
// decides nothing, and its rows are as opaque as any. A source for reads may leave
// out a row that is dead for good. An edit always has the keys, which leave out none.
type source interface {
	eraseState(o *Owner) (erase.State, error)
	rows(o *Owner, scope []memory.Namespace, from uint64, yield func(*Row) bool)
	named(o *Owner, name memory.Name) *Row
	row(o *Owner, revision uint64) *Row
	// apart returns a value or an embedding that does not lie in its row.
	apart(o *Owner, part layout.RevisionPart, revision uint64) []byte
}

// Rows yields the rows that are stored under any of the namespaces in scope,
// of which none covers another, newest first from the given revision down. It
// stops where the last owner erase begins, so what it covers costs nothing, swept or not.
func (o *Owner) Rows(scope []memory.Namespace, from uint64) iter.Seq[*Row] {
	return func(yield func(*Row) bool) { o.source.rows(o, scope, from, yield) }
}

// Named returns the row that is stored under a name, or nil.
func (o *Owner) Named(name memory.Name) *Row { return o.source.named(o, name) }

// Row returns the row with this revision, or nil.
func (o *Owner) Row(revision uint64) *Row { return o.source.row(o, revision) }

func (o *Owner) apart(part layout.RevisionPart, revision uint64) []byte {
	return o.source.apart(o, part, revision)
}

// keys is the source that has a key for each row, and indexes of names and namespaces.
type keys struct{}

func (keys) eraseState(o *Owner) (erase.State, error) { return erase.Load(o.reader, o.place) }

func (keys) row(o *Owner, revision uint64) *Row { return o.load(layout.RowPart, revision) }

func (keys) named(o *Owner, name memory.Name) *Row {
	stored := o.reader.Get(o.nameKey(name))
	if stored == nil {
		return nil
	}
	revision, _ := binary.Uvarint(stored)
	row := o.indexed(revision)
	if row != nil && row.name != name {
		o.Corrupt(revision, "is indexed under another name")
		return nil
	}
	return row
}

func (keys) apart(o *Owner, part layout.RevisionPart, revision uint64) []byte {
	stored := o.reader.Get(o.key(part, revision))
	if stored == nil {
		o.Corrupt(revision, "has lost its value or embedding")
	}
	o.budget.bytes += len(stored)
	return stored
}

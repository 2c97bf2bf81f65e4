package barrier

import (
	"encoding/binary"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Store versions 1 and 2 gave each row a key, and had indexes of names and of namespaces.
// A shard below store floor 3 still writes them, and one above converts them.

// A scan passes over rows until it has missed patience of them, plus
// missesPerHit for each that it wanted. From there the namespace index is
// cheaper, although each of its entries costs a seek.
const (
	patience     = 64
	missesPerHit = 8
	indexChunk   = 32
)

func (o *Owner) keyedRows(scope []memory.Namespace, from uint64, yield func(*Row) bool) {
	credit, sparseBelow := patience, uint64(0)
	for row := range o.keyedWorthJudging(from, o.state.ErasedRevision) {
		if row.storedIn(scope) {
			if !yield(row) {
				return
			}
			credit += missesPerHit
		} else if credit--; credit == 0 {
			sparseBelow = row.revision
			break
		}
	}
	if sparseBelow > 0 {
		o.byIndex(scope, sparseBelow-1, yield)
	}
}

// byIndex merges the indexes of the namespaces, a chunk at a time.
func (o *Owner) byIndex(scope []memory.Namespace, from uint64, yield func(*Row) bool) {
	var revisions []uint64
	for from > o.state.ErasedRevision {
		revisions = revisions[:0]
		for _, ns := range scope {
			room := indexChunk
			for key := range o.reader.Scan(kv.Span{Start: o.namespaceKey(ns, from), End: o.namespaceKey(ns, o.state.ErasedRevision)}) {
				revisions = append(revisions, layout.RevisionIn(key))
				if room--; room == 0 {
					break
				}
			}
		}
		slices.Sort(revisions)
		slices.Reverse(revisions)
		for _, revision := range revisions[:min(len(revisions), indexChunk)] {
			if row := o.indexed(revision); row == nil || !yield(row) {
				return
			}
			from = revision - 1
		}
		if len(revisions) < indexChunk {
			return
		}
	}
}

func (o *Owner) keyedNamed(name memory.Name) *Row {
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

// link writes the indexes of a keyed row's name.
func (o *Owner) link(row *Row) {
	if !o.isKeyed(row.revision) {
		return
	}
	o.batch.Set(o.nameKey(row.name), binary.AppendUvarint(nil, row.revision))
	for prefix := range row.name.Namespace.Prefixes() {
		o.batch.Set(o.namespaceKey(prefix, row.revision), nil)
	}
}

// unlink deletes them.
func (o *Owner) unlink(row *Row) {
	if !o.isKeyed(row.revision) {
		return
	}
	o.batch.Delete(o.nameKey(row.name))
	for prefix := range row.name.Namespace.Prefixes() {
		o.batch.Delete(o.namespaceKey(prefix, row.revision))
	}
}

func (o *Owner) nameKey(name memory.Name) []byte { return layout.Name(o.place, o.Hasher.Name(name)) }

func (o *Owner) namespaceKey(ns memory.Namespace, revision uint64) []byte {
	return layout.Namespace(o.place, o.Hasher.Namespace(o.place, ns), revision)
}

// Convert packs the owner's keyed rows, newest first, while the batch lasts. It returns
// what Visit does. The erase state has the cursor, so each row is in one layout at any time.
func (o *Owner) Convert() (next uint64) {
	if o.state.Keyed() == 0 {
		return 0
	}
	o.state.BeginPacking()
	next = o.Visit(o.scan(layout.RowPart, o.state.Keyed(), 0), func(row *Row) {
		if live, alive := o.Reap(row); alive {
			o.remove(row)
			o.state.Unpacked = row.revision - 1
			o.schedule(row, live.expiresAt)
			o.store(row)
		}
	})
	o.state.Unpacked = next
	o.Save()
	return next
}

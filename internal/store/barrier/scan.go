package barrier

import (
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Anywhere is the scope of a scan that wants all of an owner's rows.
var Anywhere = []memory.Namespace{{}}

// A scan passes over rows until it has missed patience of them, plus
// missesPerHit for each that it wanted. From there the namespace index is
// cheaper, although each of its entries costs a seek.
const (
	patience     = 64
	missesPerHit = 8
	indexChunk   = 32
)

func (keys) rows(o *Owner, scope []memory.Namespace, from uint64, yield func(*Row) bool) {
	credit, sparseBelow := patience, uint64(0)
	for row := range o.worthJudging(from, o.state.ErasedRevision) {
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

// scan yields the rows of one part, from one revision down to just above another.
func (o *Owner) scan(part layout.RevisionPart, from, above uint64) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		if from <= above {
			return
		}
		var row Row
		for key, stored := range o.reader.Scan(kv.Span{Start: o.key(part, from), End: o.key(part, above)}) {
			if !o.decode(&row, layout.RevisionIn(key), stored) || !yield(&row) {
				return
			}
		}
	}
}

// All yields every row from the given revision down, also those that an owner
// erase covers.
func (o *Owner) All(from uint64) iter.Seq[*Row] { return o.scan(layout.RowPart, from, 0) }

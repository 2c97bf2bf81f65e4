package barrier

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// This file finds an owner's rows, dead or alive, and decides nothing. From store version 3
// on they are packed (packed.go). Those up to the revision that the erase state calls Keyed
// are older, and still have keys of their own (legacy_keyed.go).

// Anywhere is the scope of a scan that wants all of an owner's rows.
var Anywhere = []memory.Namespace{{}}

// Rows yields the rows that are stored under any of the namespaces in scope,
// of which none covers another, newest first from the given revision down. It
// stops where the last owner erase begins, so what it covers costs nothing, swept or not.
func (o *Owner) Rows(scope []memory.Namespace, from uint64) iter.Seq[*Row] {
	return func(yield func(*Row) bool) { o.RowsBetween(scope, from, 0, yield) }
}

// RowsBetween is Rows, down to just above another revision.
func (o *Owner) RowsBetween(scope []memory.Namespace, from, above uint64, yield func(*Row) bool) {
	keyed, erased := o.state.Keyed(), max(o.state.ErasedRevision, above)
	more := len(scope) > 0
	if hints := o.hints(); more && hints != nil {
		more = hints.packedRows(o, scope, from, max(keyed, erased), yield)
	} else if more {
		more = o.packedRows(scope, from, max(keyed, erased), yield)
	}
	if more && keyed > erased {
		o.keyedRows(scope, min(from, keyed), func(row *Row) bool { return row.revision > above && yield(row) })
	}
}

// All yields every row from the given revision down, also those that an owner
// erase covers.
func (o *Owner) All(from uint64) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		if keyed := o.state.Keyed(); o.packedRows(nil, from, keyed, yield) {
			o.scan(layout.RowPart, min(from, keyed), 0)(yield)
		}
	}
}

// Named returns the row that is stored under a name, or nil. Packed rows up to a
// revision are known not to have it, and are not read.
func (o *Owner) Named(name memory.Name, above uint64) *Row {
	if row := o.packedNamed(name, above); row != nil || o.state.Keyed() == 0 {
		return row
	}
	return o.keyedNamed(name)
}

// Row returns the row with this revision, or nil.
func (o *Owner) Row(revision uint64) *Row {
	if o.isKeyed(revision) {
		return o.load(layout.RowPart, revision)
	}
	return o.packedRow(revision)
}

func (o *Owner) isKeyed(revision uint64) bool { return revision <= o.state.Keyed() }

// indexed returns a row that an index points to.
func (o *Owner) indexed(revision uint64) *Row {
	row := o.Row(revision)
	if row == nil {
		o.Corrupt(revision, "is in an index but not stored")
	}
	return row
}

// store writes a row. If its name is new, link must follow.
func (o *Owner) store(row *Row) {
	if o.isKeyed(row.revision) {
		o.batch.Set(o.key(layout.RowPart, row.revision), row.encode())
	} else {
		o.storePacked(row)
	}
}

// remove deletes a row and the ways to it, but not what lies apart.
func (o *Owner) remove(row *Row) {
	o.unlink(row)
	if o.unschedule(row); o.isKeyed(row.revision) {
		o.batch.Delete(o.key(layout.RowPart, row.revision))
	} else {
		o.batch.DeleteRow(o.place, row.revision)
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

package barrier

import (
	"iter"
	"strings"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
)

// A Selection is the rows of an owner that a pass visits. Indexes lead to them, so the others cost it nothing.
type Selection struct {
	// Under has the namespaces in which they are stored, of which none covers another.
	Under []memory.Namespace
	// Origins adds the rows that are derived from a record whose origin lies under any of these.
	Origins []memory.Namespace
}

// Everything selects all rows.
var Everything = Selection{Under: Anywhere}

// Selected is All for a Selection. It may yield other rows too, but the same ones on every replica.
func (o *Owner) Selected(s Selection, from uint64) iter.Seq[*Row] {
	if len(s.Under) == 0 {
		return func(func(*Row) bool) {}
	}
	// Rows that no index passes over must be yielded, so that the batch is charged for them.
	if len(s.Under) > packed.MostIndexed || s.Under[0].IsRoot() {
		return o.All(from)
	}
	stored := func(yield func(*Row) bool) {
		if keyed := o.state.Keyed(); o.packedRows(s.Under, from, keyed, yield) {
			o.scan(layout.RowPart, min(from, keyed), 0)(yield)
		}
	}
	if len(s.Origins) == 0 || o.state.Underived {
		return stored
	}
	return o.withListed(stored, o.scopes(listsUnder(s.Origins)), from)
}

// listsUnder returns lists that between them have every row which is derived from under some origins.
func listsUnder(origins []memory.Namespace) []memory.Source {
	lists := []memory.Source{unsorted}
	for _, origin := range origins {
		if origin.IsRoot() {
			return []memory.Source{unsorted, rootList}
		}
		lists = append(lists, memory.Source{Namespace: origin})
	}
	return lists
}

// withListed merges the rows of some lists into others, newest first, and yields none twice.
func (o *Owner) withListed(rows iter.Seq[*Row], lists []memory.Hash, from uint64) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		var listed []uint64
		// downTo yields the listed rows above a revision, and passes over that one.
		downTo := func(revision uint64) (more bool) {
			for {
				if len(listed) == 0 && from > 0 {
					listed, lists = o.nextDescendants(lists, from, 0)
				}
				if len(listed) == 0 || listed[0] < revision {
					return true
				}
				next := listed[0]
				listed, from = listed[1:], next-1
				if next == revision {
					return true
				}
				if row := o.indexed(next); row == nil || !yield(row) {
					return false
				}
			}
		}
		for row := range rows {
			if !downTo(row.revision) || !yield(row) {
				return
			}
		}
		downTo(0)
	}
}

// StoredName returns the owner's name as its rows have it, or false if it has none.
// While a migration renames the owner, that is either of its two.
func (o *Owner) StoredName() (name string, has bool) {
	charged := o.budget.bytes
	for row := range o.All(Newest) {
		name, has = strings.Clone(row.name.Owner), true
		break
	}
	o.budget.bytes = charged // or a batch might end before its first row, again and again
	return name, has
}

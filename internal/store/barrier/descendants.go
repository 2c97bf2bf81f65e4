package barrier

import (
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// The index of descendants lists a derived row under each of its ancestors, and under
// each namespace above one, all by their origins. So an erase finds what it covers
// without a look at the owner's other derived rows. Only sweeps use it.
//
// Store version 2 had one list in place of the namespaces'. Every erase of a namespace
// goes through what is left in it, and sorts the rows that it spares into the others.
var (
	unsorted = memory.Source{}
	rootList = memory.Source{Key: "\xff"} // which is not UTF-8, so no ancestor has it
)

func (o *Owner) descendantKey(list memory.Source, revision uint64) []byte {
	return layout.Descendant(o.place, erase.Scope(o.Hasher, o.place, list.Namespace, list.Key), revision)
}

// listsOf returns the lists that a row with this lineage is put in.
func (o *Owner) listsOf(l Lineage) []memory.Source {
	lists := slices.Clip(l.Ancestors)
	if !o.Strict {
		return append(lists, unsorted)
	}
	var previous memory.Namespace // the ancestors are sorted, so those in a namespace are neighbours
	for _, ancestor := range l.Ancestors {
		for prefix := range ancestor.Namespace.Prefixes() {
			if !prefix.Covers(previous) {
				lists = append(lists, memory.Source{Namespace: prefix})
			}
		}
		previous = ancestor.Namespace
	}
	return append(lists, rootList)
}

// listsFor returns lists that between them have every row which a cascade covers.
func (o *Owner) listsFor(cascade *erase.Cascade) []memory.Source {
	if cascade.Scope.Key != "" {
		return []memory.Source{cascade.Scope}
	}
	lists := []memory.Source{unsorted}
	if !o.Strict {
		return lists
	}
	for _, origin := range o.Names.at(cascade.At).Origins(cascade.Scope.Namespace) {
		if origin.IsRoot() || !cascade.At.Exact {
			return append(lists, rootList)
		}
		lists = append(lists, memory.Source{Namespace: origin})
	}
	return lists
}

// ScopesOf stands for a lineage in evidence. An erase covers none of its ancestors unless ScopesCovered has one of these.
func (o *Owner) ScopesOf(l Lineage) []memory.Hash {
	if len(l.Ancestors) == 0 {
		return nil
	}
	return o.scopes(o.listsOf(l))
}

// ScopesCovered is given what EraseDerived is.
func (o *Owner) ScopesCovered(scope memory.Source, at erase.Moment) []memory.Hash {
	return o.scopes(o.listsFor(&erase.Cascade{Scope: scope, At: at}))
}

func (o *Owner) scopes(lists []memory.Source) []memory.Hash {
	scopes := make([]memory.Hash, len(lists))
	for i, list := range lists {
		scopes[i] = erase.Scope(o.Hasher, o.place, list.Namespace, list.Key)
	}
	return scopes
}

// passOver is for a row that a cascade has looked at, and leaves.
func (o *Owner) passOver(row *Row) {
	key := o.descendantKey(unsorted, row.revision)
	if !o.Strict || o.reader.Get(key) == nil {
		o.Skip()
		return
	}
	o.dropLineage(row)
	o.setLineage(new(*row), o.lineage(row))
}

// descendantChunk is how many rows are taken from each list at a time.
const descendantChunk = 64

// descendants yields the rows that a cascade may cover and has yet to look at, newest first.
func (o *Owner) descendants(cascade *erase.Cascade) iter.Seq[*Row] {
	if o.state.Underived { // as most are, whose erases then need no seek
		return func(func(*Row) bool) {}
	}
	return o.listedRows(o.scopes(o.listsFor(cascade)), cascade.Unswept, cascade.Above)
}

// listedRows yields those of some lists between two revisions, newest first.
func (o *Owner) listedRows(lists []memory.Hash, from, above uint64) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		for from > above && len(lists) > 0 {
			var revisions []uint64
			revisions, lists = o.nextDescendants(lists, from, above)
			for _, revision := range revisions {
				if row := o.indexed(revision); row == nil || !yield(row) {
					return
				}
				from = revision - 1
			}
		}
	}
}

// nextDescendants merges the heads of some lists, and returns those that may have more.
func (o *Owner) nextDescendants(lists []memory.Hash, from, above uint64) (revisions []uint64, more []memory.Hash) {
	for _, list := range lists {
		before := len(revisions)
		for key := range o.reader.Scan(kv.Span{Start: layout.Descendant(o.place, list, from), End: layout.Descendant(o.place, list, above)}) {
			if revisions = append(revisions, layout.RevisionIn(key)); len(revisions) == before+descendantChunk {
				break
			}
		}
		// A row may yet be sorted into an empty list, but this pass has then seen it.
		if len(revisions) > before {
			more = append(more, list)
		}
	}
	if len(revisions) < descendantChunk {
		more = nil
	}
	slices.Sort(revisions)
	slices.Reverse(revisions)
	revisions = slices.Compact(revisions)
	return revisions[:min(len(revisions), descendantChunk)], more
}

package barrier

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A Lineage is all that a record is derived from, at any remove. It is fixed when
// the record is written and lies in its row, so nothing that later becomes of a
// source can break the chain. The zero Lineage is that of a record without sources.
type Lineage struct {
	Depth     int
	Ancestors []memory.Source // sorted, and by their origins, which no migration changes
	// From is for a Put: the revision since which the record has lost no ancestor. Zero stands for the Put's own.
	From uint64
}

// Code is the binary form.
func (l *Lineage) Code(c *codec.Coder) {
	codec.Int(c, &l.Depth)
	memory.CodeSources(c, &l.Ancestors)
}

// Encode returns the form that lies in the row.
func (l Lineage) Encode() []byte {
	c := codec.Encoder(nil)
	l.Code(&c)
	return c.Buffer()
}

// Includes reports whether l has all of another's ancestors.
func (l Lineage) Includes(other Lineage) bool {
	return !slices.ContainsFunc(other.Ancestors, func(s memory.Source) bool { return !l.has(s) })
}

// Without returns the ancestors that another lacks.
func (l Lineage) Without(other Lineage) Lineage {
	return Lineage{Ancestors: slices.DeleteFunc(slices.Clone(l.Ancestors), other.has)}
}

func (l Lineage) has(origin memory.Source) bool {
	_, found := slices.BinarySearchFunc(l.Ancestors, origin, memory.Source.Compare)
	return found
}

// Lineage is what the record is derived from.
func (l Live) Lineage() Lineage { return l.owner.lineage(l.row) }

// SourcesFrom is the revision since which the record has lost no ancestor.
func (l Live) SourcesFrom() uint64 { return cmp.Or(l.row.sourcesFrom, l.row.revision) }

// HasSourcesOf reports whether the record surely has all the ancestors of one of its revisions.
// A restore may have lost that revision, and brought back an earlier one.
func (l Live) HasSourcesOf(revision uint64) bool {
	from := l.SourcesFrom()
	return from == revision || from < revision && revision > l.owner.RevisionBase
}

// Ancestors returns a live name of each of the record's ancestors.
func (l Live) Ancestors() []memory.Name {
	names, _ := l.owner.Names.Ancestors(l.row.name.Owner, l.Lineage())
	return names
}

// Ancestors returns a live name of each of a lineage's ancestors, and whether all
// still have one. A migration's check sees to that for the rows that it meets.
func (n *Names) Ancestors(owner string, lineage Lineage) (names []memory.Name, whole bool) {
	whole = true
	for _, origin := range lineage.Ancestors {
		name, live := n.Current(owner, origin)
		names, whole = append(names, name), whole && live
	}
	return names, whole
}

func (o *Owner) lineage(row *Row) (l Lineage) {
	if row.flags&derived == 0 {
		return l
	}
	c := codec.Decoder(row.lineage)
	if l.Code(&c); c.Finish() != nil {
		o.Corrupt(row.revision, "has a lineage that cannot be decoded")
	}
	return l
}

func (o *Owner) setLineage(row *Row, l Lineage) {
	if len(l.Ancestors) == 0 {
		return
	}
	row.flags, row.lineage, row.sourcesFrom, o.state.Underived = row.flags|derived, l.Encode(), l.From, false
	for _, list := range o.listsOf(l) {
		o.batch.Set(o.descendantKey(list, row.revision), nil)
	}
}

// dropLineage charges the batch for a long one.
func (o *Owner) dropLineage(row *Row) {
	lists := o.listsOf(o.lineage(row))
	if o.Strict {
		lists = append(lists, unsorted)
	}
	for _, list := range lists {
		o.batch.Delete(o.descendantKey(list, row.revision))
	}
	o.budget.rows += (len(lists) - 1) / LooksPerRow
}

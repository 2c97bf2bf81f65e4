package search

import (
	"cmp"

	"github.com/google/btree"
)

// An Order says how a Least handles names.
type Order[Name any] struct {
	Compare func(a, b Name) int
	Clone   func(Name) Name
	Bytes   func(Name) int
	// Of looks up the name that was offered with an id. It reports false if that has gone.
	Of func(id uint64) (Name, bool)
}

// heldBytes bounds the names that a Least holds, each with some bytes for its place in the tree.
const heldBytes, bytesPerName = 2 << 20, 64

// A Least finds the ids of the first distinct names among many. Those before a large offset may not
// fit in memory, so it sorts them in runs, keeps only the ids of each, and looks them up again to merge.
type Least[Name any] struct {
	order Order[Name]
	count int

	held  *btree.BTreeG[named[Name]]
	bytes int

	runs   [][]uint64 // each in order, the oldest first
	inRuns int
	bound  *Name // the last of count names in the runs, once they have been merged
}

type named[Name any] struct {
	name Name
	id   uint64
	run  int
}

// NewLeast returns one that keeps so many.
func NewLeast[Name any](count int, order Order[Name]) *Least[Name] {
	return &Least[Name]{order: order, count: count, held: order.newTree()}
}

func (o Order[Name]) newTree() *btree.BTreeG[named[Name]] {
	return btree.NewG(16, func(a, b named[Name]) bool { return cmp.Or(o.Compare(a.name, b.name), a.run-b.run) < 0 })
}

// Bound returns a name after which none is wanted, once enough have been offered.
func (l *Least[Name]) Bound() (name Name, ok bool) {
	if l.held.Len() == l.count {
		last, ok := l.held.Max()
		return last.name, ok
	} else if l.bound != nil {
		return *l.bound, true
	}
	return name, false
}

// Offer keeps no reference to the name. Of equal names, the first one's id counts.
func (l *Least[Name]) Offer(id uint64, name Name) {
	if bound, ok := l.Bound(); ok && l.order.Compare(name, bound) >= 0 || l.held.Has(named[Name]{name: name}) {
		return
	}
	l.held.ReplaceOrInsert(named[Name]{name: l.order.Clone(name), id: id})
	if l.bytes += l.order.Bytes(name); l.held.Len() > l.count {
		last, _ := l.held.DeleteMax()
		l.bytes -= l.order.Bytes(last.name)
	}
	if l.bytes+l.held.Len()*bytesPerName > heldBytes {
		if l.endRun(); l.inRuns >= 2*l.count {
			l.merge()
		}
	}
}

// IDs returns them in the order of their names.
func (l *Least[Name]) IDs() []uint64 {
	if l.endRun(); len(l.runs) > 1 {
		l.merge()
	}
	return l.runs[0]
}

func (l *Least[Name]) endRun() {
	run := make([]uint64, 0, l.held.Len())
	l.held.Ascend(func(n named[Name]) bool {
		run = append(run, n.id)
		return true
	})
	l.held.Clear(false)
	l.runs, l.inRuns, l.bytes = append(l.runs, run), l.inRuns+len(run), 0
}

func (l *Least[Name]) merge() {
	heads := l.order.newTree()
	advance := func(run int) {
		for len(l.runs[run]) > 0 {
			id := l.runs[run][0]
			l.runs[run] = l.runs[run][1:]
			if name, ok := l.order.Of(id); ok {
				heads.ReplaceOrInsert(named[Name]{l.order.Clone(name), id, run})
				return
			}
		}
	}
	for run := range l.runs {
		advance(run)
	}
	merged := make([]uint64, 0, min(l.count, l.inRuns))
	var last Name
	for len(merged) < l.count && heads.Len() > 0 {
		head, _ := heads.DeleteMin()
		if len(merged) == 0 || l.order.Compare(head.name, last) != 0 {
			merged, last = append(merged, head.id), head.name
		}
		advance(head.run)
	}
	if l.runs, l.inRuns = [][]uint64{merged}, len(merged); len(merged) == l.count {
		l.bound = &last
	}
}

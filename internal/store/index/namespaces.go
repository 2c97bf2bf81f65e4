package index

import (
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// namespaces is the column of the namespaces that the records are shown in.
type namespaces struct {
	of        []uint32 // for each record, a place in names
	names     []memory.Namespace
	numbers   map[memory.Namespace]uint32 // only Open uses it
	nameBytes int
}

func (n *namespaces) bytes() int { return 4*cap(n.of) + n.nameBytes }

func (n *namespaces) number(ns memory.Namespace) uint32 {
	// The map may have numbers from an update that was given up.
	if number, known := n.numbers[ns]; known && int(number) < len(n.names) && n.names[number] == ns {
		return number
	}
	if n.numbers == nil {
		n.numbers = map[memory.Namespace]uint32{}
	}
	ns = ns.Clone()
	n.numbers[ns], n.names, n.nameBytes = uint32(len(n.names)), append(n.names, ns), n.nameBytes+64+len(ns.String())
	return uint32(len(n.names) - 1)
}

func (n *namespaces) compacted(old *catalog) (kept namespaces) {
	kept.of = ofLive(old, n.of)
	for record, number := range kept.of {
		kept.of[record] = kept.number(n.names[number])
	}
	return kept
}

// add takes the next record's, and reports whether it is a new one.
func (n *namespaces) add(ns memory.Namespace) bool {
	known := len(n.names)
	n.of = append(n.of, n.number(ns))
	return len(n.names) > known
}

// Namespaces yields records and their namespaces, newest first. It may leave out all but the first of each namespace.
func (v *View) Namespaces() iter.Seq2[uint64, memory.Namespace] {
	return func(yield func(uint64, memory.Namespace) bool) {
		n := &v.namespaces
		met := make([]bool, len(n.names))
		for record, number := range slices.Backward(n.of) {
			if v.lives(record) && !met[number] {
				if met[number] = true; !v.source.Allows(256) || !yield(v.revisions[record], n.names[number]) {
					return
				}
			}
		}
	}
}

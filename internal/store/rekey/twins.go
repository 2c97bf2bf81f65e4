package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Twins finds the twins of a run of valid names. Neighbours mostly differ in their
// keys alone, so unless a migration looks at keys, one answer serves for them all.
// The zero Twins is ready for any one Mapping.
type Twins struct {
	scope, twin memory.Name // with anyText for a key
	side        Side
	paired      bool
}

// Of is Mapping.Twin.
func (t *Twins) Of(m *Mapping, n memory.Name) (memory.Name, bool) {
	_, twin, ok := t.Pair(m, n)
	return twin, ok
}

// Pair is Mapping.Side and Mapping.Twin at once.
func (t *Twins) Pair(m *Mapping, n memory.Name) (side Side, twin memory.Name, ok bool) {
	if m.from.key != nil {
		return m.pair(n)
	}
	if n.Owner != t.scope.Owner || n.Namespace != t.scope.Namespace {
		t.scope = memory.Name{Owner: n.Owner, Namespace: n.Namespace}.Clone()
		t.scope.Key = anyText
		t.side, t.twin, t.paired = m.pair(t.scope)
	}
	if !t.paired {
		return t.side, memory.Name{}, false
	}
	return t.side, memory.Name{Owner: t.twin.Owner, Namespace: t.twin.Namespace, Key: n.Key}, true
}

// LooksAtKeys reports whether records that differ in their keys alone may have had different namespaces, or other keys.
func (h *History) LooksAtKeys() bool {
	return h.renamesRows() && slices.ContainsFunc(h.rows, func(s step) bool { return s.from.key != nil })
}

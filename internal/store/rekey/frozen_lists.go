package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// RetiredNamespaceInVersion2 reports whether every key that a caller can expect directly in ns is retired,
// and if so where to. It can be wrong, but decides how batches of store version 2 apply.
func (h *History) RetiredNamespaceInVersion2(owner string, ns memory.Namespace, caller memory.Version) (current memory.Namespace, retired bool) {
	if !h.renamesRows() {
		return ns, false
	}
	owner, status := h.ResolveOwner(owner)
	rows := h.rowsOf(owner)
	expected, until, vacated := rows.vacated(AnyKeyIn(owner, ns), caller)
	if status == Gone || !vacated || until < len(h.rows) {
		return ns, false
	}
	moved, status := rows.resolve(expected, until)
	if current = knownPart(moved.Namespace); status != Retired || ns.Covers(current) {
		return ns, false
	}
	return current, true
}

// vacated reports whether a step has retired every key that the caller expects in a namespace.
// It returns the most general such name, and the stage until which no step can have brought any in.
func (c chain) vacated(anyKey memory.Name, caller memory.Version) (expected memory.Name, until int, _ bool) {
	until = len(c.steps)
	for i, s := range slices.Backward(c.steps) {
		if !s.namespaces {
			continue
		}
		var b bindings
		inNew := s.to.matchScope(c.asOf(i, anyKey), &b)
		if inNew && !s.rolledBack() {
			until = i
			continue
		}
		if expected = anyKey; inNew && caller == s.version && s.to.key != nil {
			// Other keys may be in use there, but the release that was rolled back
			// looks for its own, and must not be told that there are none.
			for v := range variable(maxVariables) {
				b.bind(v, anyText)
			}
			expected.Key = s.to.key.render(&b)
		}
		if side, _, _ := c.pair(i, expected); side == Old && s.committed() || side == New && s.rolledBack() {
			return expected, until, true
		}
	}
	return anyKey, until, false
}

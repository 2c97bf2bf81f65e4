package rekey

import (
	"iter"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// An Era is a stretch in which the names of rows stand still. Era 0 comes before
// the first migration of rows, and each adds two: while it is open, and after.
type Era int

func openEra(step int) Era { return Era(2*step + 1) }

// Era returns the present one.
func (h *History) Era() Era {
	switch {
	case !h.renamesRows():
		return 0
	case h.rows[len(h.rows)-1].Mapping == h.open:
		return openEra(len(h.rows) - 1)
	}
	return Era(2 * len(h.rows))
}

// Open reports whether a migration of rows is.
func (e Era) Open() bool { return e%2 == 1 }

// GivenSince reports whether a migration that began after an era has n as a new name. Unless one
// has, n reaches the record that it reached then.
func (h *History) GivenSince(era Era, n memory.Name) bool {
	if !h.renamesRows() {
		return false
	}
	rows := h.rowsOf(n.Owner)
	for i := int(era+1) / 2; i < len(h.rows); i++ {
		if side, twin, _ := rows.pair(i, n); side == New && twin != n {
			return true
		}
	}
	return false
}

// ReachesSameAs reports whether n was a live name in an era, and now reaches the record that it reached then.
func (h *History) ReachesSameAs(era Era, n memory.Name) bool {
	current, status := h.Resolve(n)
	rows, step := h.rowsOf(n.Owner), int(era/2)
	if era.Open() {
		if side, twin, _ := rows.pair(step, n); side == New {
			n = twin
		}
	}
	origin, wasLive := rows.origin(n, step)
	return wasLive && status != Gone && h.Origin(current) == origin.Source()
}

// Shows reports whether a read of the namespace, in an era, would have shown the
// record with a live name.
func (h *History) Shows(era Era, ns memory.Namespace, live memory.Name) bool {
	if !h.renamesRows() || int(era) == 2*len(h.rows) {
		return ns.Covers(live.Namespace)
	}
	rows, step := h.rowsOf(live.Owner), int(era/2)
	for i := len(h.rows) - 1; i >= step; i-- {
		if side, twin, _ := rows.pair(i, live); side == New {
			live = twin
		}
	}
	if ns.Covers(live.Namespace) || era != openEra(step) {
		return ns.Covers(live.Namespace)
	}
	_, twin, ok := rows.pair(step, live)
	return ok && ns.Covers(twin.Namespace)
}

// Shown yields, for every era, the namespaces in which a read would have shown the
// record with a live name.
func (h *History) Shown(live memory.Name) iter.Seq2[Era, memory.Namespace] {
	return func(yield func(Era, memory.Namespace) bool) {
		if h.renamesRows() {
			rows := h.rowsOf(live.Owner)
			for i, s := range slices.Backward(h.rows) {
				side, twin, ok := rows.pair(i, live)
				if s.Mapping != h.open && !yield(openEra(i)+1, live.Namespace) ||
					!yield(openEra(i), live.Namespace) || ok && !yield(openEra(i), twin.Namespace) {
					return
				}
				if side == New {
					live = twin
				}
			}
		}
		yield(0, live.Namespace)
	}
}

// EverShown is Shown for a name that comes from a file, and so stands for every
// record that has had it.
func (h *History) EverShown(n memory.Name) iter.Seq2[Era, memory.Namespace] {
	return func(yield func(Era, memory.Namespace) bool) {
		for era := range h.Era() + 1 {
			if !yield(era, n.Namespace) {
				return
			}
		}
		if !h.renamesRows() {
			return
		}
		same := func(a, b holder) bool { return a.current == b.current }
		for _, held := range slices.CompactFunc(h.rowsOf(n.Owner).holders(n), same) {
			for era, ns := range h.Shown(held.current) {
				if ns != n.Namespace && !yield(era, ns) {
					return
				}
			}
		}
	}
}

// newNameIn returns the most general name that step i brings into a namespace or below.
func (c chain) newNameIn(i int, anyKey memory.Name) (memory.Name, bool) {
	s := c.steps[i]
	var b bindings
	matched, overlaps := s.to.matchLabels(anyKey.Namespace, &b)
	if !s.namespaces || !overlaps || s.to.owner != nil && !s.to.owner.match(c.asOf(i, anyKey).Owner, &b) {
		return anyKey, false
	}
	for v := range variable(maxVariables) {
		b.bind(v, anyText)
	}
	name := s.to.render(anyKey, &pattern{labels: s.to.labels[:matched]}, &b)
	name.Owner = anyKey.Owner
	side, _, _ := c.pair(i, name)
	return name, side == New
}

// takesOut reports whether the step may retire a name in a namespace for one outside.
func (s step) takesOut(ns memory.Namespace) bool {
	var b bindings
	retired, successor := s.sides()
	_, overlaps := retired.matchLabels(ns, &b)
	return s.namespaces && overlaps && !ns.Covers(successor.renderLabels(ns, retired, &b))
}

// knownPart cuts a namespace off at the first label that stands for any text.
func knownPart(ns memory.Namespace) memory.Namespace {
	labels := ns.Labels()
	if i := slices.IndexFunc(labels, func(label string) bool { return strings.Contains(label, anyText) }); i >= 0 {
		labels = labels[:i]
	}
	return memory.NewNamespace(labels...)
}

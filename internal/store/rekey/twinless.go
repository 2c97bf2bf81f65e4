package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A re-key moves no record to a new name that has no twin, but one can be saved there. When {k} goes to m:{k},
// the bare key m: is such a name, and so is the doubled m:m:k. A trail's areas take them for names that have moved.

// MistakesTwinless reports whether a policy of store version 3 or 4 is wrong about some such name.
// Follows is what it reaches back through.
func (h *History) MistakesTwinless(ns memory.Namespace, commits int, follows [][]int) bool {
	for at, ns := range spellings(ns) {
		if h.mistakes(ns, commits, follows[at], (*Mapping).bare) || h.mistakes(ns, commits, follows[at], (*Mapping).doubled) {
			return true
		}
	}
	return false
}

// mistakes reports whether some step changes what a policy's trail says of a name without a twin.
func (h *History) mistakes(ns memory.Namespace, commits int, earlier []int, twinless func(*Mapping) []area) bool {
	after := new(trail)
	for i, s := range h.Lasting().Past() {
		before := after
		if after = before.through(s.Mapping, s.leaves(ns, i >= commits || slices.Contains(earlier, i))); after.step != nil {
			break // from here on it follows each name by itself
		} else if after == before {
			continue
		}
		for _, a := range twinless(s.Mapping) {
			for _, r := range slices.Concat(before.rules, after.rules) {
				if !a.meets(&r.area) {
					continue
				}
				n := a.within(r.area).generic(a.owner.within(r.owner).example())
				if before.has(n) == after.has(n) || ns.Covers(n.Namespace) || n.Check() != nil {
					continue
				}
				if _, paired := s.Twin(n); !paired {
					return true
				}
			}
		}
	}
	return false
}

// bare returns the new names in which a part is just its prefix.
func (m *Mapping) bare() (areas []area) {
	names, _ := m.to.area()
	for i, part := range names.parts() {
		if !part.whole && part.text != "" {
			a, _ := m.to.area()
			a.parts()[i].whole = true
			areas = append(areas, a)
		}
	}
	return areas
}

// doubled returns the new names whose old ones would be new ones too.
func (m *Mapping) doubled() []area {
	from, exactFrom := m.from.area()
	to, exactTo := m.to.area()
	if !exactFrom || !exactTo || !from.meets(&to) {
		return nil
	}
	both := from.within(to)
	both.owner = from.owner.within(to.owner)
	return []area{m.image(both)}
}

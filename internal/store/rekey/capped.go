package rekey

import (
	"slices"
	"strings"
	"unicode"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Capped is the names that a policy covers, in all its spellings. The control leader holds a re-key
// or a change of policy against it, by trying the most general name of each area where coverage may differ.
type Capped struct {
	spellings []cappedSpelling
	areas     []area
}

type cappedSpelling struct {
	owner stem
	cover Cover
}

// Capped returns the names that a policy with this binding covers.
func (h *History) Capped(b wire.Binding) *Capped {
	c := new(Capped)
	for at, ns := range spellings(b.Namespace) {
		s := cappedSpelling{cover: h.Cover(ns, b.Commits, b.Follows.Steps(at))}
		if at > 0 {
			owner, _ := h.Lasting().ResolveOwner(b.Namespace.Labels()[at-1])
			s.owner = stem{owner, true}
		}
		for _, a := range h.areasOf(&s.cover) {
			a.owner = a.owner.within(s.owner)
			c.areas = append(c.areas, a)
		}
		c.spellings = append(c.spellings, s)
	}
	return c
}

func (h *History) areasOf(c *Cover) (areas []area) {
	for _, ns := range h.Reach(c.own, true) {
		areas = append(areas, areaOf(ns))
	}
	t := c.followed
	for ; t.step != nil; t = t.before {
		to, _ := t.step.to.area()
		areas = append(areas, to)
	}
	for _, r := range t.rules {
		areas = append(areas, r.area)
	}
	if c.followed.step != nil { // areas cannot say what these patterns do
		for _, n := range h.examplesFrom(c.own) {
			a := areaOf(n.Namespace)
			a.owner, a.key = stem{n.Owner, true}, stem{n.Key, true}
			areas = append(areas, a)
		}
	}
	return append(areas, areaOf(c.own))
}

// examplesFrom returns what has become of the most general name that each step could take from a namespace.
func (h *History) examplesFrom(ns memory.Namespace) (names []memory.Name) {
	for _, s := range h.Lasting().Past() {
		names = append(names, s.from.exampleIn(areaOf(ns)))
		for i, n := range names {
			if side, twin, ok := s.pair(n); side == Old && ok {
				names[i] = twin
			}
		}
	}
	return slices.Compact(names)
}

// Has reports whether the policy covers a name.
func (c *Capped) Has(n memory.Name) bool {
	return slices.ContainsFunc(c.spellings, func(s cappedSpelling) bool { return s.owner.has(n.Owner) && s.cover.Has(n) })
}

// HasFollowedInto reports whether the policy covers a name in or below a namespace, and outside its own.
// While a migration is open, it has followed its memories to both of their names.
func (c *Capped) HasFollowedInto(ns memory.Namespace) bool {
	var inside pattern
	for label := range ns.All() {
		inside.labels = append(inside.labels, template{prefix: label})
	}
	return slices.ContainsFunc(c.areas, func(a area) bool {
		n := inside.exampleIn(a)
		return c.Has(n) && !slices.ContainsFunc(c.spellings, func(s cappedSpelling) bool { return s.cover.own.Covers(n.Namespace) })
	})
}

// A Move is a name before and after a migration.
type Move struct{ Old, New memory.Name }

// Gains reports whether the policy covers only the new name.
func (c *Capped) Gains(m Move) bool { return c.Has(m.New) && !c.Has(m.Old) }

// Moves returns the most general ones into and out of each of the policy's areas.
func (c *Capped) Moves(m *Mapping) (moves []Move) {
	for _, a := range c.areas {
		for _, n := range []memory.Name{m.to.exampleIn(a), m.from.exampleIn(a)} {
			side, twin, ok := m.pair(n)
			if side == New {
				n, twin = twin, n
			}
			if ok {
				moves = append(moves, Move{n, twin})
			}
		}
	}
	return moves
}

// AddsTo reports whether the migration spells out a prefix of owners and takes only a part of it, as one does that gives a
// tenant more owners. One that takes all of it would collide with any owner there, so no tenant has that prefix.
func (m *Mapping) AddsTo(prefix string) bool {
	return m.owners && strings.HasPrefix(m.to.owner.prefix, prefix) && m.OwnerSide(prefix+anyText) != New
}

// FormerOwners returns the most general old names of the owners whom the migration calls by a text, or by a name with that prefix.
func (m *Mapping) FormerOwners(text string, whole bool) (old []string) {
	if !m.owners {
		return nil
	}
	named := stem{text, whole}
	stems := []stem{named}
	for _, h := range m.to.owner.holes { // a prefix may end inside the text after a variable
		for end := 1; !whole && end < len(h.literal); end++ {
			if strings.HasSuffix(text, h.literal[:end]) {
				stems = append(stems, stem{text + h.literal[end:], false})
			}
		}
	}
	for _, s := range stems {
		n := m.to.exampleIn(area{owner: s})
		if side, twin, ok := m.pair(n); named.has(n.Owner) && side == New && ok {
			old = append(old, twin.Owner)
		}
	}
	return old
}

// PrefixAfter returns the prefix that the migration gives to the owners with another. It is empty if it
// renames none of them, or one alone, or if their new names need not begin alike.
func (m *Mapping) PrefixAfter(prefix string) string {
	if !m.owners || m.from.sealed() || m.to.sealed() {
		return ""
	}
	n := m.from.exampleIn(area{owner: stem{text: prefix}})
	side, twin, ok := m.pair(n)
	if !ok || side != Old || !strings.HasPrefix(n.Owner, prefix) {
		return ""
	}
	isOpen := func(r rune) bool { return unicode.Is(unicode.Noncharacter_Code_Point, r) }
	return twin.Owner[:max(strings.IndexFunc(twin.Owner, isOpen), 0)]
}

// exampleIn returns the most general name that fits the pattern and, as far as that allows, lies in an area.
func (p *pattern) exampleIn(a area) memory.Name {
	var b bindings
	p.owner.narrow(a.owner, &b)
	p.key.narrow(a.key, &b)
	var further []string
	for i, label := range a.labels {
		if i < len(p.labels) {
			p.labels[i].narrow(label, &b)
		} else {
			further = append(further, label.example())
		}
	}
	for v := range variable(maxVariables) {
		b.bind(v, string('\ufdd0'+rune(v))) // more noncharacters, for those that are still free
	}
	return p.render(memory.Name{Owner: a.owner.example(), Namespace: memory.NewNamespace(further...), Key: a.key.example()}, &pattern{}, &b)
}

// narrow binds the variables that a text must have to fit both the template and a stem.
func (t *template) narrow(s stem, b *bindings) {
	if t == nil || len(t.holes) == 0 {
		return
	}
	rest, longer := strings.CutPrefix(s.text, t.prefix)
	switch {
	case s.whole:
		t.match(s.text, b)
	case longer && rest != "":
		for _, h := range t.holes {
			var text string
			if text, rest, longer = strings.Cut(rest, h.literal); !longer || h.literal == "" {
				b.bind(h.variable, text+rest+anyText)
				return
			}
			b.bind(h.variable, text)
		}
	}
}

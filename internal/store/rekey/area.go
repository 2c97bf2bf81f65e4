package rekey

import (
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// An area is a set of names, told by how their parts begin. Its namespaces may have
// more labels than it names.
type area struct {
	owner, key stem
	labels     []stem
}

// A stem is all texts that begin with one, or that text alone. The zero stem is any text.
type stem struct {
	text  string
	whole bool
}

func (s stem) has(text string) bool {
	return s.text == text || !s.whole && strings.HasPrefix(text, s.text)
}

func (s stem) includes(other stem) bool { return s.has(other.text) && (!s.whole || other.whole) }

// Two stems are apart unless one includes the other.
func (s stem) meets(other stem) bool { return s.includes(other) || other.includes(s) }

// within returns what two stems that meet have in common.
func (s stem) within(other stem) stem {
	if s.includes(other) {
		return other
	}
	return s
}

func (s stem) example() string {
	if s.whole {
		return s.text
	}
	return s.text + anyText
}

func areaOf(ns memory.Namespace) (a area) {
	for label := range ns.All() {
		a.labels = append(a.labels, stem{label, true})
	}
	return a
}

func (a *area) label(i int) stem {
	if i < len(a.labels) {
		return a.labels[i]
	}
	return stem{}
}

func (a *area) parts() []*stem {
	parts := []*stem{&a.owner, &a.key}
	for i := range a.labels {
		parts = append(parts, &a.labels[i])
	}
	return parts
}

func (a *area) has(n memory.Name) bool {
	matched := 0
	for label := range n.Namespace.All() {
		if !a.label(matched).has(label) {
			return false
		}
		matched++
	}
	return matched >= len(a.labels) && a.owner.has(n.Owner) && a.key.has(n.Key)
}

func (a *area) includes(other *area) bool {
	return len(a.labels) <= len(other.labels) && a.each(other, stem.includes)
}

func (a *area) meets(other *area) bool { return a.each(other, stem.meets) }

func (a *area) each(other *area, holds func(stem, stem) bool) bool {
	for i, label := range a.labels {
		if !holds(label, other.label(i)) {
			return false
		}
	}
	return holds(a.owner, other.owner) && holds(a.key, other.key)
}

// area returns one that has every name which fits the pattern. It is exact if no
// variable is followed by anything or used twice, and the owner is not sealed.
func (p *pattern) area() (a area, exact bool) {
	var used []variable
	exact = !p.sealed()
	stemOf := func(t *template) stem {
		if t == nil || t.seal != nil {
			return stem{}
		}
		for _, h := range t.holes {
			exact, used = exact && h.literal == "" && !slices.Contains(used, h.variable), append(used, h.variable)
		}
		return stem{t.prefix, len(t.holes) == 0}
	}
	a.owner, a.key = stemOf(p.owner), stemOf(p.key)
	for i := range p.labels {
		a.labels = append(a.labels, stemOf(&p.labels[i]))
	}
	return a, exact
}

// image returns the new names of the old ones in an area, which must meet them.
// Both patterns must have exact areas.
func (m *Mapping) image(a area) area {
	var bound [maxVariables]stem
	bind := func(t *template, s stem) {
		if t != nil && len(t.holes) > 0 {
			if rest, ok := strings.CutPrefix(s.text, t.prefix); ok {
				bound[t.holes[0].variable] = stem{rest, s.whole}
			}
		}
	}
	render := func(t *template, was stem) stem {
		switch {
		case t == nil:
			return was
		case len(t.holes) == 0:
			return stem{t.prefix, true}
		}
		s := bound[t.holes[0].variable]
		return stem{t.prefix + s.text, s.whole}
	}
	bind(m.from.owner, a.owner)
	bind(m.from.key, a.key)
	for i := range m.from.labels {
		bind(&m.from.labels[i], a.label(i))
	}
	image := area{owner: render(m.to.owner, a.owner), key: render(m.to.key, a.key)}
	for i := range m.to.labels {
		image.labels = append(image.labels, render(&m.to.labels[i], stem{}))
	}
	image.labels = append(image.labels, a.labels[min(len(a.labels), len(m.from.labels)):]...)
	return image
}

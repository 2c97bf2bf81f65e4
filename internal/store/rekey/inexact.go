package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// inexactArrivals is arrivals for patterns that say more than an area can, as {thread}:{id}
// does. The generic name of their area does not fit them, and so could never prove a namespace
// live. One name that does fit comes first, in an area of its own.
func (p *proof) inexactArrivals(a area, i int) []area {
	source, fits := p.sourceOf(a, i)
	if !fits {
		return nil
	}
	sources := p.mayLive(source, i)
	if sources == nil {
		return nil
	}
	all := a.within(p.steps[i].toRows)
	for _, from := range sources {
		if side, twin, ok := p.pair(i, from.generic(p.owner)); side == Old && ok && a.has(twin) {
			return []area{areaOfRow(twin), all}
		}
	}
	return []area{all}
}

// sourceOf returns an area that has the old names of step i's new ones in a, or reports
// that there are none. It goes by the owner and by a's whole labels.
func (p *proof) sourceOf(a area, i int) (source area, ok bool) {
	var b bindings
	s := p.steps[i]
	if s.to.owner != nil && !p.unsure(i) {
		s.to.owner.match(p.asOf(i, wholeOwner(p.owner)).Owner, &b)
	}
	for at := range s.to.labels {
		label, to := a.label(at), &s.to.labels[at]
		if label.whole && !to.match(label.text, &b) || to.known(&b) && to.render(&b) == "" {
			return source, false
		}
	}
	source = area{key: s.fromRows.key, labels: slices.Concat(s.fromRows.labels, a.labels[min(len(a.labels), len(s.to.labels)):])}
	for at, label := range s.from.labels {
		if label.known(&b) {
			source.labels[at] = stem{label.render(&b), true}
		}
	}
	return source, true
}

func areaOfRow(n memory.Name) area {
	a := areaOf(n.Namespace)
	a.key = stem{n.Key, true}
	return a
}

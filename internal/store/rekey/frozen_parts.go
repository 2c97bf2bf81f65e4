package rekey

import (
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A step may put a part of the owner's name into a label. If no pattern ever looks into
// that label, all that matters is which other labels it equals, so few owners stand for all.

type ownerParts struct {
	whole  []bool          // for each step, whether its parts are only ever compared as whole labels
	labels map[string]bool // all that they are compared with, and the empty text
}

func (q *inquiry) ownerParts() *ownerParts {
	if q.parts == nil {
		q.parts = &ownerParts{labels: map[string]bool{"": true}}
		for label := range q.ns.All() {
			q.parts.labels[label] = true
		}
		for _, s := range q.rows {
			q.parts.whole = append(q.parts.whole, s.bindsOwner() && q.parts.trace(q.rows, s))
		}
	}
	return q.parts
}

// A slot is one label of the names that fit a pattern. It may lie below the pattern's own.
type slot struct {
	in *pattern
	at int
}

// trace follows a step's parts through all steps, forward and back, and reports whether they stay whole.
func (o *ownerParts) trace(steps []step, first step) (whole bool) {
	var slots []slot
	seen := map[slot]bool{}
	add := func(s slot) {
		if s.at < memory.MaxLabels && !seen[s] {
			seen[s], slots = true, append(slots, s)
		}
	}
	carry := func(m *Mapping, v variable) (whole bool) {
		has := func(t *template) bool {
			return t != nil && slices.ContainsFunc(t.holes, func(h hole) bool { return h.variable == v })
		}
		for _, p := range []*pattern{&m.from, &m.to} {
			uses := 0
			for at := range p.labels {
				if label := &p.labels[at]; has(label) {
					if uses++; uses > 1 || !label.isVariable() {
						return false
					}
					add(slot{p, at})
				}
			}
			if has(p.key) {
				return false
			}
		}
		return true
	}
	if slices.ContainsFunc(first.from.owner.holes, func(h hole) bool { return !carry(first.Mapping, h.variable) }) {
		return false
	}
	for ; len(slots) > 0; slots = slots[1:] {
		held := slots[0]
		names, _ := held.in.rows()
		names.key = stem{}
		for _, s := range steps {
			for _, way := range []struct {
				names      *area
				this, that *pattern
			}{{&s.fromRows, &s.from, &s.to}, {&s.toRows, &s.to, &s.from}} {
				switch own := way.this.labels; {
				case !way.names.meets(&names):
				case held.at >= len(own):
					if s.namespaces {
						add(slot{way.that, held.at - len(own) + len(way.that.labels)})
					}
				case len(own[held.at].holes) == 0:
					o.labels[own[held.at].prefix] = true
				case !own[held.at].isVariable() || !carry(s.Mapping, own[held.at].holes[0].variable):
					return false
				}
			}
		}
	}
	return true
}

func (t *template) isVariable() bool {
	return t.prefix == "" && len(t.holes) == 1 && t.holes[0].literal == ""
}

// spell is examples for a step that puts parts of the owner's name into labels. Each part
// may be a label that is spelled out, one that another part is, or a new one.
func (q *inquiry) spell(c ownerCase, i int) (names []string) {
	texts, selector := slices.Sorted(maps.Keys(q.ownerParts().labels)), q.rows[i].from.owner
	for j, s := range q.rows {
		if j != i && (c.known[j] != asExample || !s.bindsOwner()) {
			continue
		}
		for _, h := range s.from.owner.holes {
			texts = append(texts, anyText+string('\U000f0000'+rune(j*maxVariables)+rune(h.variable)))
		}
	}
	var fill func(holes []hole, b bindings)
	fill = func(holes []hole, b bindings) {
		if len(holes) == 0 {
			if name := selector.render(&b); name != "" {
				names = append(names, name)
			}
			return
		}
		for _, text := range texts {
			if q.work--; q.work >= 0 {
				b.text[holes[0].variable] = text
				fill(holes[1:], b)
			}
		}
	}
	fill(selector.holes, bindings{})
	return names
}

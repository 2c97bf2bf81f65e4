package rekey

import (
	"math"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Cover is the records that a policy covers: those in its namespace, and those
// that it has followed out of there. It says so in today's names, so asking costs
// the same however many migrations have led to them.
type Cover struct {
	own      memory.Namespace
	followed *trail
	open     *Mapping // followed as if it were committed
	// Where the namespace was retired for only some owners, what has left it gets a closer look.
	perhaps *trail
	indeed  func(memory.Name) bool
	// An area overlooks that a bare prefix, as the key m: when {k} goes to m:{k}, has no twin. So a name with
	// a part that ends as some prefix does is taken back through every step. Older policies lack this.
	prefixEnds string
	stepwise   *trail
}

// A trail is a set of names. The first of its rules that has a name decides.
type trail struct {
	rules []rule
	// Areas cannot say what every pattern does. After such a step, a name is taken
	// back through it instead.
	step   *Mapping
	before *trail
	left   *memory.Namespace // the policy's own, if the step was followed out of it
}

type rule struct {
	area
	covered bool
}

// Cover returns that of a policy which was set after a number of commits. It follows
// every later migration that is not rolled back, and some earlier ones.
func (h *History) Cover(ns memory.Namespace, commits int, earlier []int) Cover {
	c := h.CoverInVersion4(ns, commits, Retirements{ForAll: earlier})
	c.stepwise = new(trail)
	endsTell := c.followed.step == nil && !h.mistakes(ns, commits, earlier, (*Mapping).doubled)
	for i, s := range h.Lasting().Past() {
		c.stepwise = &trail{step: s.Mapping, before: c.stepwise, left: s.leaves(ns, i >= commits || slices.Contains(earlier, i))}
		from, _ := s.from.area()
		to, _ := s.to.area()
		// A variable keeps the end of its text, and a literal does not.
		endsTell = endsTell && !slices.ContainsFunc(from.parts(), func(part *stem) bool { return part.whole && c.endsAsAPrefix(part.text) })
		for _, part := range to.parts() {
			if !part.whole && part.text != "" && !c.endsAsAPrefix(part.text) {
				c.prefixEnds += part.text[len(part.text)-1:]
			}
		}
	}
	if !endsTell {
		c.followed = c.stepwise
	}
	return c
}

// CoverInVersion4 is Cover for a policy of store version 3 or 4, so its answers must not change.
func (h *History) CoverInVersion4(ns memory.Namespace, commits int, past Retirements) Cover {
	c := Cover{own: ns, followed: h.follow(ns, commits, past.ForAll), open: h.Open()}
	if past.forSome != nil {
		c.perhaps, c.indeed = h.follow(ns, math.MaxInt, past.forSome), h.retiredWith(ns, commits, past.forSome)
	}
	return c
}

// follow returns the records that some steps, and all after the first commits, have taken out of a namespace.
func (h *History) follow(ns memory.Namespace, commits int, steps []int) *trail {
	followed := new(trail)
	for i, s := range h.Lasting().Past() {
		followed = followed.through(s.Mapping, s.leaves(ns, i >= commits || slices.Contains(steps, i)))
	}
	return followed
}

// leaves returns the namespace if a policy follows the step out of it, or else nil.
func (s step) leaves(ns memory.Namespace, follows bool) *memory.Namespace {
	if !s.namespaces || !follows {
		return nil
	}
	return &ns
}

// Has reports whether the record with a live name is covered.
func (c *Cover) Has(live memory.Name) bool {
	if c.open != nil {
		if side, twin, ok := c.open.pair(live); side == Old && ok {
			live = twin
		}
	}
	switch {
	case c.own.Covers(live.Namespace):
		return true
	case c.mayBeBare(live):
		return c.stepwise.has(live)
	}
	return c.followed.has(live) || c.perhaps != nil && c.perhaps.has(live) && c.indeed(live)
}

func (c *Cover) mayBeBare(n memory.Name) bool {
	if c.prefixEnds == "" {
		return false
	}
	for label := range n.Namespace.All() {
		if c.endsAsAPrefix(label) {
			return true
		}
	}
	return c.endsAsAPrefix(n.Key) || c.endsAsAPrefix(n.Owner)
}

func (c *Cover) endsAsAPrefix(text string) bool {
	return text != "" && strings.IndexByte(c.prefixEnds, text[len(text)-1]) >= 0
}

func (t *trail) has(n memory.Name) bool {
	for ; t.step != nil; t = t.before {
		if side, twin, ok := t.step.pair(n); side == New && ok {
			if n = twin; t.left != nil && t.left.Covers(n.Namespace) {
				return true
			}
		}
	}
	for i := range t.rules {
		if t.rules[i].has(n) {
			return t.rules[i].covered
		}
	}
	return false
}

// through returns the trail after a commit, with the records that leave a namespace in it.
func (t *trail) through(m *Mapping, left *memory.Namespace) *trail {
	from, exactFrom := m.from.area()
	to, exactTo := m.to.area()
	moving := t.rules
	if left != nil {
		moving = append([]rule{{areaOf(*left), true}}, moving...)
	}
	moving = slices.DeleteFunc(slices.Clone(moving), func(r rule) bool { return !from.meets(&r.area) })
	switch {
	case t.step == nil && len(moving) == 0 && !slices.ContainsFunc(t.rules, func(r rule) bool { return to.meets(&r.area) }):
		return t
	case t.step == nil && m.owners && !slices.ContainsFunc(t.rules, func(r rule) bool { return r.owner != stem{} }) && m.from.sealed():
		return t // no rule tells owners apart
	case t.step != nil || !exactFrom || !exactTo:
		return &trail{step: m, before: t, left: left}
	}
	for i := range moving {
		moving[i].area = m.image(moving[i].area)
	}
	staying := slices.DeleteFunc(slices.Clone(t.rules), func(r rule) bool { return from.includes(&r.area) })
	return &trail{rules: pruned(slices.Concat(moving, []rule{{to, false}}, staying))}
}

// pruned leaves out the rules that decide nothing: those that an earlier one
// shadows, and the exceptions to no later one.
func pruned(rules []rule) (kept []rule) {
	var reached []rule
	for _, r := range rules {
		if !slices.ContainsFunc(reached, func(earlier rule) bool { return earlier.includes(&r.area) }) {
			reached = append(reached, r)
		}
	}
	for i, r := range reached {
		if r.covered || slices.ContainsFunc(reached[i+1:], func(later rule) bool { return later.covered && later.meets(&r.area) }) {
			kept = append(kept, r)
		}
	}
	return kept
}

package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Cover is the records that a policy covers: those in its namespace, and those
// that it has followed out of there. It says so in today's names, so asking costs
// the same however many migrations have led to them.
type Cover struct {
	own      memory.Namespace
	followed *trail
	open     *Mapping // followed as if it were committed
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

// Cover returns that of a policy which was set after a number of commits. It
// follows every later migration that is not rolled back and, if its namespace was
// retired by then, the one that retired it.
func (h *History) Cover(ns memory.Namespace, commits int) Cover {
	c := Cover{own: ns, followed: new(trail), open: h.Open()}
	if h == nil {
		return c
	}
	steps := h.Lasting().all
	for i, s := range steps {
		var left *memory.Namespace
		if s.namespaces && (i >= commits || retires(steps[:min(commits, len(steps))], i, ns)) {
			left = &ns
		}
		c.followed = c.followed.through(s.Mapping, left)
	}
	return c
}

// retires reports whether step i is the one since which a namespace is retired.
func retires(steps []step, i int, ns memory.Namespace) bool {
	var b bindings
	if _, overlaps := steps[i].from.matchLabels(ns, &b); !overlaps {
		return false
	}
	c := chain{steps: slices.Clone(steps)}
	c.steps[len(steps)-1].state = wire.NewNames // a shard may hear of the policy before the commit
	tenants, step, _ := newCensus(c).tenants(memory.Name{Owner: steps[i].from.example().Owner, Namespace: ns, Key: anyText}, 0)
	return len(tenants) == 0 && step == i
}

// Has reports whether the record with a live name is covered.
func (c *Cover) Has(live memory.Name) bool {
	if c.open != nil {
		if side, twin, ok := c.open.pair(live); side == Old && ok {
			live = twin
		}
	}
	return c.own.Covers(live.Namespace) || c.followed.has(live)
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

// Overcovers reports whether store version 2's policy on a namespace may cover records
// that left it before the given commit, while it stayed live.
func (h *History) Overcovers(ns memory.Namespace, commits int) bool {
	steps := h.Lasting().all[:commits]
	for i, s := range steps {
		if s.takesOut(ns) && !retires(steps, i, ns) && !returned(steps, i) {
			return true
		}
	}
	return false
}

// returned reports whether what step i moved is back where it was.
func returned(steps []step, i int) bool {
	return chain{steps: steps}.live(steps[i].from.example(), len(steps))
}

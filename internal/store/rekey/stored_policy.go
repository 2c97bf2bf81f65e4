package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A policy that an older store version has logged keeps the meaning which that version gave it.
// This file says where that differs from today's.

// maxCensus bounds the work, in steps that names take, of checking a policy of store version 3.
const maxCensus = 1 << 16

// Upholds reports whether a policy of an older store version reaches back just as far as Follows
// would have let it. One of version 2 has no binding.
func (h *History) Upholds(ns memory.Namespace, b *wire.Binding) bool {
	if b != nil {
		h = h.asOf(b.Commits)
	}
	follows, ok := h.Follows(ns)
	if !ok {
		return false
	}
	h, work := h.committed(), maxCensus
	for at, ns := range spellings(ns) {
		if _, decided := h.follows(ns); !decided {
			continue // a spelling that Follows passes over
		}
		var past Retirements
		if b != nil {
			past = h.retirementsOf(ns, b, &work)
		}
		for i, s := range h.all {
			if b == nil && at == 0 && s.movesOut(ns) {
				past.ForAll = append(past.ForAll, i)
			}
		}
		if last := len(follows[at]) - 1; last >= 0 && !h.all[follows[at][last]].singlesOut() { // later steps found nothing there
			past.ForAll = slices.DeleteFunc(past.ForAll, func(i int) bool { return i > follows[at][last] })
		}
		if past.forSome != nil || work < 0 || !slices.Equal(past.ForAll, follows[at]) {
			return false
		}
	}
	return true
}

// KeepsPolicy reports whether a new policy covers just what one from a shorter history does.
func (h *History) KeepsPolicy(shorter *History, ns memory.Namespace) bool {
	for _, ns := range spellings(ns) {
		then := shorter.committed().bearings(ns)
		for i, b := range h.committed().bearings(ns) {
			if followed := i >= len(then) || then[i] >= retiring; b == undecided || b == outlived && followed {
				return false
			}
		}
	}
	return true
}

// Forgets reports whether store version 2's policy on a namespace may lose records at a step
// after the first commits. It knows those that have left by their retired names, and a step
// that moves anything to such a name claims it.
func (h *History) Forgets(ns memory.Namespace, commits int) bool {
	steps := h.Lasting().Past()
	for i := commits; i < len(steps); i++ {
		s, claimed := steps[i], steps[i].to.renderLabels(memory.Namespace{}, &pattern{}, new(bindings))
		if !ns.Covers(claimed) {
			claimed = ns
		}
		// A new key claims a name only in a namespace that other keys have stayed in.
		leftSomeKeys := func(earlier step) bool {
			return earlier.takesOut(ns) && earlier.from.key != nil && earlier.mayLoseTo(s.Mapping)
		}
		_, overlaps := s.to.matchLabels(ns, new(bindings))
		if overlaps && !s.owners && (s.namespaces || slices.ContainsFunc(steps[:i], leftSomeKeys)) && escapes(steps[:i+1], claimed, ns) {
			return escapes(steps, ns, ns) // or all are back, under names that it knows
		}
	}
	return false
}

// escapes reports whether a record that has been in a part of a namespace may be outside the whole after some steps.
func escapes(steps []step, part, ns memory.Namespace) bool {
	own, followed := areaOf(ns), new(trail)
	left := func(ns memory.Namespace) bool {
		return slices.ContainsFunc(steps, func(s step) bool { return s.takesOut(ns) })
	}
	for _, s := range steps {
		var leaving *memory.Namespace
		if s.movesOut(part) {
			leaving = &part
		}
		if followed = followed.through(s.Mapping, leaving); followed.step != nil {
			return left(part) && left(ns)
		}
	}
	return slices.ContainsFunc(followed.rules, func(r rule) bool { return r.covered && !own.includes(&r.area) })
}

// Restate returns, in the form of Follows, just what a policy of store version 3 or 4 reaches back through.
// It cannot if that depends on the owner.
func (h *History) Restate(ns memory.Namespace, b *wire.Binding) (follows [][]int, ok bool) {
	work := maxCensus
	for _, ns := range spellings(ns) {
		past := h.retirementsOf(ns, b, &work)
		if past.forSome != nil || work < 0 {
			return nil, false
		}
		follows = append(follows, past.ForAll)
	}
	return follows, true
}

func (h *History) retirementsOf(ns memory.Namespace, b *wire.Binding, work *int) Retirements {
	if b.Proved {
		return h.Retirements(ns, b.Commits)
	}
	return Retirements{ForAll: countRetirements(h.asOf(b.Commits).all, ns, work)}
}

package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// This file has the questions that decide whether a policy is taken on. They count an
// open migration as committed.

// spellings returns a policy's namespace, and those that it also covers for one owner each.
func spellings(ns memory.Namespace) []memory.Namespace {
	all := []memory.Namespace{ns}
	for at := range ns.Labels() {
		if !ns.HasOwnerLabel() {
			all = append(all, ns.WithOwnerLabel(at))
		}
	}
	return all
}

func (h *History) committed() *History { return h.asOf(len(h.Lasting().Past())) }

// VouchesForPolicy reports whether a new policy's Retirements are proved for every owner.
func (h *History) VouchesForPolicy(ns memory.Namespace) bool {
	lasting := h.committed()
	for _, ns := range spellings(ns) {
		q, p, bearings := lasting.inquire(ns), lasting.proofForUnselected(), lasting.bearings(ns)
		for i, b := range bearings {
			k := lasting.amongRows(i)
			if b == undecided && (q.settle(q.selectedBy(k), k, q.examples) == undecided || q.work < 0) ||
				b == retiring && p.selects(k, p.owner) && p.mayKeepTwinless(ns, k) {
				return false
			}
		}
		// Policies forget rollbacks, and so can take a retired namespace for live.
		if slices.Contains(bearings, outlived) && h.proofForUnselected().mayLive(areaOf(ns), len(h.rows)) == nil && p.liveAt(ns, len(p.steps)) {
			return false
		}
	}
	return true
}

// proofForUnselected is about an owner whom no migration singles out.
func (h *History) proofForUnselected() *proof { return newProof(chain{steps: h.rows}, anyText) }

// maxCensus bounds the work, in steps that names take, for the census of a new policy.
const maxCensus = 1 << 16

// CensusAgrees reports whether RetirementsByCensus is right too, and finds that out cheaply.
func (h *History) CensusAgrees(ns memory.Namespace) bool {
	h, work := h.committed(), maxCensus
	for _, ns := range spellings(ns) {
		counted := countRetirements(h.all, ns, &work)
		for i, b := range h.bearings(ns) {
			if b == undecided || b != aside && slices.Contains(counted, i) != (b == retiring) {
				return false
			}
		}
	}
	return work >= 0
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

// Overcovers reports whether store version 2's policy on a namespace may cover records
// that have left it while it stayed live.
func (h *History) Overcovers(ns memory.Namespace) bool {
	return slices.ContainsFunc(h.committed().bearings(ns), func(b bearing) bool { return b == outlived || b == undecided }) && escapes(h.Lasting().Past(), ns, ns)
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

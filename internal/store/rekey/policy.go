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

// VouchesForPolicy reports whether a new policy's Retirements are proved: for all owners
// at once, or else for a typical one of each kind.
func (h *History) VouchesForPolicy(ns memory.Namespace) bool {
	h = h.committed()
	for _, ns := range spellings(ns) {
		for i, b := range h.bearings(ns) {
			if b == undecided && slices.ContainsFunc(h.typicalOwners(), func(owner string) bool { return h.bearingFor(owner, i, ns) == undecided }) {
				return false
			}
		}
	}
	return true
}

// typicalOwners returns the live names of an owner whom no pattern singles out, and of
// one for each migration of rows that selects some.
func (h *History) typicalOwners() (owners []string) {
	add := func(owner string, stage int) {
		current, live := h.owners.follow(wholeOwner(owner), stage, len(h.owners.steps))
		if live && h.owners.live(wholeOwner(owner), stage) && !slices.Contains(owners, current.Owner) {
			owners = append(owners, current.Owner)
		}
	}
	add(anyText, 0)
	for _, s := range h.rows {
		if s.from.owner != nil {
			add(s.from.example().Owner, s.ownerStage)
		}
	}
	return owners
}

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
	return slices.ContainsFunc(h.committed().bearings(ns), func(b bearing) bool { return b == outlived || b == undecided }) && escapes(h.Lasting().Past(), ns)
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
		if overlaps && !s.owners && (s.namespaces || slices.ContainsFunc(steps[:i], leftSomeKeys)) && escapes(steps[:i+1], claimed) {
			return true
		}
	}
	return false
}

// escapes reports whether a record that has been in a namespace may be outside it after some steps.
func escapes(steps []step, ns memory.Namespace) bool {
	own, followed := areaOf(ns), new(trail)
	for _, s := range steps {
		var left *memory.Namespace
		if s.movesOut(ns) {
			left = &ns
		}
		if followed = followed.through(s.Mapping, left); followed.step != nil {
			return slices.ContainsFunc(steps, func(s step) bool { return s.takesOut(ns) })
		}
	}
	return slices.ContainsFunc(followed.rules, func(r rule) bool { return r.covered && !own.includes(&r.area) })
}

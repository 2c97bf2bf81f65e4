package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// This file decides whether store version 4 takes a policy on, so its answers must not change.
// They count an open migration as committed.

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

// mayKeepTwinless reports whether a name without a twin may be live in a namespace that step k seems
// to have retired: that step has new names there, or a later one that reverses none leads into it.
func (p *proof) mayKeepTwinless(ns memory.Namespace, k int) bool {
	for i := k; i < len(p.steps); i++ {
		s := p.steps[i]
		leaves := i == k && s.toRows.meets(new(areaOf(ns))) || s.bringsIn(ns) && !slices.ContainsFunc(p.steps[:i], s.reverses)
		if leaves && !s.rolledBack() && p.selects(i, p.owner) {
			return true
		}
	}
	return false
}

package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A policy is for all owners. So it asks what its namespace means twice: for those whom the first
// re-key that touches it selects, and for the others. It counts no re-key that was rolled back.

// Follows returns the commits that a new policy reaches back through, because they have retired its
// namespace, counted as in Lasting().Past(). There is a list for each of the namespace's spellings.
// The history must have no migration open.
func (h *History) Follows(ns memory.Namespace) (follows [][]int, ok bool) {
	for at, ns := range spellings(ns) {
		// Any label might be an owner's name. Unless a re-key is written for such names, a doubt
		// about that reading refuses nothing, and the policy only does not reach back by it.
		steps, ok := h.follows(ns)
		if !ok && (at == 0 || slices.ContainsFunc(h.rows, func(s step) bool { return s.touches(ns) && s.hasOwnerLabel() })) {
			return nil, false
		}
		follows = append(follows, steps)
	}
	return follows, true
}

func (h *History) follows(ns memory.Namespace) (steps []int, ok bool) {
	lasting := h.committed()
	if !slices.ContainsFunc(lasting.rows, func(s step) bool { return s.takesOut(ns) }) {
		return nil, true
	}
	var selector *step
	if at := slices.IndexFunc(h.rows, func(s step) bool { return s.touches(ns) && s.singlesOut() }); at >= 0 {
		selector = &h.rows[at]
	}
	for _, selected := range []bool{false, true} {
		status, by := h.proofFor(selector, selected, true).standing(ns)
		if status == Live {
			// Neither the others' step may take what is in use here, nor a rollback have emptied it.
			if status, _ = h.proofFor(selector, selected, false).standing(ns); steps == nil && status == Live {
				continue
			}
		}
		if by < 0 {
			return nil, false
		}
		if steps = append(steps, by+lasting.rows[by].ownerStage); steps[len(steps)-1] > steps[0] {
			return nil, false // it was in use again after the others' step
		}
	}
	slices.Sort(steps)
	return slices.Compact(steps), true
}

func (s step) hasOwnerLabel() bool {
	return s.from.example().Namespace.HasOwnerLabel() || s.to.example().Namespace.HasOwnerLabel()
}

// singlesOut reports whether the step treats some owners otherwise than others.
func (s step) singlesOut() bool { return s.from.owner != nil && (!s.fits(anyText) || s.bindsOwner()) }

// proofFor returns one about all the owners whom a step selects, or about all the others. The step may be nil.
func (h *History) proofFor(selector *step, selected, lasting bool) *proof {
	var c chain
	var unsure []bool
	for _, s := range h.rows {
		if lasting && s.rolledBack() {
			continue
		}
		owner := s.from.example().Owner
		alike := selector != nil && s.ownerStage == selector.ownerStage && owner == selector.from.example().Owner
		if alike && !selected {
			owner = anyText
		}
		unsure = append(unsure, s.singlesOut() && (!alike || s.bindsOwner() && s.fits(owner)))
		s.ownerStage = len(c.steps)
		c.steps, c.owners = append(c.steps, s), append(c.owners, owner)
	}
	p := newProof(c, anyText)
	p.unsure, p.work = func(i int) bool { return unsure[i] }, p.work/8 // each selector doubles the search
	return p
}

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

package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// This file gives the policies of store versions 1 to 4 today's form.

// maxCensus bounds the work, in steps that names take, of checking a policy of store version 3.
const maxCensus = 1 << 16

// An OldPolicy is one that a store version before 5 has logged.
type OldPolicy struct {
	Namespace memory.Namespace
	Binding   *wire.Binding // versions 1 and 2 gave none, and followed every commit
	Commits   int           // the most that can have come before it
	Confirmed bool          // it is meant for all that it reaches back to
}

// Restate returns a binding that reaches back through a commit only if the old policy did, and was meant to.
// If it has let go of any, or might have been meant for more, it is in doubt. Same says that it covers just what it did.
func (h *History) Restate(p OldPolicy) (b wire.Binding, same bool) {
	var follows [][]int
	then, work, changed, inDoubt := h.asOf(p.Commits), maxCensus, false, false
	for _, ns := range spellings(p.Namespace) {
		old := then.retirementsOf(ns, p.Binding, &work)
		known := old.forSome == nil && work >= 0
		if p.Confirmed && known {
			follows = append(follows, old.ForAll)
			continue
		}
		meant, decided := then.follows(ns)
		if !decided {
			_, passedOver := then.Follows(p.Namespace)
			meant, inDoubt = then.retiredForSelected(ns), inDoubt || !passedOver
		} else if last := len(meant) - 1; last >= 0 && !then.all[meant[last]].singlesOut() { // later steps found nothing there
			old.ForAll = slices.DeleteFunc(old.ForAll, func(i int) bool { return i > meant[last] })
		}
		if !known || !slices.Equal(meant, old.ForAll) {
			changed, inDoubt = true, inDoubt || decided
		}
		follows = append(follows, slices.DeleteFunc(meant, func(i int) bool {
			return work >= 0 && !slices.Contains(old.ForAll, i) && !slices.Contains(old.forSome, i)
		}))
	}
	if b = (wire.Binding{Namespace: p.Namespace, Commits: p.Commits, Follows: wire.Follows(wire.JSON(follows))}); inDoubt {
		b = b.Doubted()
	}
	return b, p.Binding != nil && !changed && !h.MistakesTwinless(p.Namespace, p.Commits, follows)
}

// retiredForSelected returns the steps that have retired a namespace for the owners whom they select,
// by both today's rule and version 4's proof. It is for where no one meaning holds for all owners.
func (h *History) retiredForSelected(ns memory.Namespace) (steps []int) {
	for i, b := range h.bearings(ns) {
		if b != retiring {
			continue
		}
		owner, _ := h.ResolveOwner(h.all[i].from.example().Owner)
		if status, by := newProof(h.rowsOf(owner), owner).standing(ns); status == Retired && by == h.amongRows(i) {
			steps = append(steps, i)
		}
	}
	return steps
}

// retirementsOf returns what an old policy reaches back through, if all of the history came before it.
func (h *History) retirementsOf(ns memory.Namespace, b *wire.Binding, work *int) (r Retirements) {
	switch {
	case b == nil:
		for i, s := range h.all {
			if s.movesOut(ns) {
				r.ForAll = append(r.ForAll, i)
			}
		}
	case b.Proved:
		r = h.Retirements(ns, b.Commits)
	default:
		r.ForAll = countRetirements(h.all, ns, work)
	}
	return r
}

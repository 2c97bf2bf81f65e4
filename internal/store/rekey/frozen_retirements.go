package rekey

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A policy follows a migration from before it was set only if that has retired its
// namespace. This file decides what policies cover, so its answers must not change.

// Retirements are the steps, counted as in Lasting().Past(), that have retired a namespace.
type Retirements struct {
	ForAll  []int // of the owners that they selected
	forSome []int // or for none; each owner needs a proof of their own
}

// Retirements returns those among the first commits, for a policy of store version 4.
func (h *History) Retirements(ns memory.Namespace, commits int) (r Retirements) {
	for i, b := range h.asOf(commits).bearings(ns) {
		switch b {
		case retiring:
			r.ForAll = append(r.ForAll, i)
		case undecided:
			r.forSome = append(r.forSome, i)
		default:
		}
	}
	return r
}

// asOf returns the lasting history after some commits. A shard may hear of a policy before the last of them.
func (h *History) asOf(commits int) *History {
	then, all := new(History), h.Lasting().Past()
	for _, s := range all[:min(commits, len(all))] {
		s.state, s.rivals = wire.NewNames, nil // which only the search for aliases needs
		if then.all = append(then.all, s); s.owners {
			then.owners.steps = append(then.owners.steps, s)
		} else {
			then.rows = append(then.rows, s)
		}
	}
	return then
}

// A bearing is what a past step is to a new policy.
type bearing int

const (
	aside     bearing = iota // it took nothing out of the namespace that can still live
	outlived                 // the namespace has been live since
	retiring                 // it emptied the namespace for good
	undecided                // the proof found neither
)

// bearings returns, for each step, the one that it has for all the owners whom it selects.
func (h *History) bearings(ns memory.Namespace) []bearing {
	all, q := make([]bearing, len(h.all)), h.inquire(ns)
	for i, s := range h.all {
		if k := h.amongRows(i); s.movesOut(ns) {
			all[i], _ = q.prove(q.selectedBy(k), k, proofWork/8*len(h.rows)) // what it leaves open is proved case by case
		}
	}
	return all
}

// movesOut is takesOut for a commit. That moves nothing from a namespace whose names are all new ones.
func (s step) movesOut(ns memory.Namespace) bool {
	return s.takesOut(ns) && (!s.exactRows || !s.toRows.includes(new(areaOf(ns))))
}

// bearingFor returns that of step i for one live owner.
func (h *History) bearingFor(owner string, i int, ns memory.Namespace) bearing {
	p, k := newProof(h.rowsOf(owner), owner), h.amongRows(i)
	if !p.selects(k, owner) {
		return aside
	}
	if b := p.bearing(k, ns); b != undecided {
		return b
	}
	// The policy was taken on for what the owner's case proved.
	q := h.inquire(ns)
	return q.settle(q.selectedBy(k), k, func(_ ownerCase, step int) []string { return []string{p.asOf(step, wholeOwner(owner)).Owner} })
}

// amongRows takes the index of a migration of rows among all to that among its own kind.
func (h *History) amongRows(i int) int { return i - h.all[i].ownerStage }

func (p *proof) bearing(k int, ns memory.Namespace) bearing {
	switch {
	case p.liveAt(ns, len(p.steps)):
		return outlived
	case p.mayLive(areaOf(ns), k+1) == nil && p.leftAlone(ns, k):
		return retiring
	case p.mayLive(areaOf(ns), k) == nil && p.arrivals(areaOf(ns), k) == nil:
		return aside
	}
	for stage := len(p.steps) - 1; stage > k; stage-- {
		if p.liveAt(ns, stage) {
			return outlived
		}
	}
	if p.diesOut(areaOf(ns).within(p.steps[k].fromRows), k) {
		return aside
	}
	return undecided
}

// diesOut reports whether no record that is in an area at a stage can outlast the later
// steps. Each has checked that none is at its new names.
func (p *proof) diesOut(a area, stage int) bool {
	for i := stage; i < len(p.steps); i++ {
		switch s := p.steps[i]; {
		case !s.meets(&a):
		case p.unsure(i):
			return false
		case !p.selects(i, p.owner):
		case s.Side(p.asOf(i, a.generic(p.owner))) == New:
			return true
		case s.exactRows && s.fromRows.includes(&a):
			a = area{}.within(s.image(a))
		case s.fromRows.meets(&a):
			return false
		}
	}
	return false
}

// retiredWith returns a test of whether one of some steps took a record out of a namespace,
// and so retired that for its owner. It takes the record's name after all lasting steps.
func (h *History) retiredWith(ns memory.Namespace, commits int, steps []int) func(memory.Name) bool {
	then := h.asOf(commits)
	return func(n memory.Name) bool {
		owner := n.Owner // as the policy found it
		for i, s := range slices.Backward(h.Lasting().all) {
			side, twin, ok := s.pair(n)
			if side != New || !ok {
				continue
			}
			if n = twin; i >= commits {
				owner = n.Owner
			}
			if ns.Covers(n.Namespace) && slices.Contains(steps, i) && then.bearingFor(owner, i, ns) == retiring {
				return true
			}
		}
		return false
	}
}

// RetirementsByCensus is Retirements for a policy of store version 3. It can be wrong,
// and after renames of owners its cost for a retired namespace can grow exponentially.
func (h *History) RetirementsByCensus(ns memory.Namespace, commits int) Retirements {
	return Retirements{ForAll: countRetirements(h.asOf(commits).all, ns, nil)}
}

// countRetirements takes nil for work that nobody counts.
func countRetirements(steps []step, ns memory.Namespace, work *int) (retirements []int) {
	c, retiredBy := newCensus(chain{steps: steps}), map[string]int{}
	c.work = cmp.Or(work, c.work)
	quick := newCensus(c.chain)
	quick.partial = true
	for i, s := range steps {
		if _, overlaps := s.from.matchLabels(ns, new(bindings)); !s.namespaces || !overlaps {
			continue
		}
		owner := s.from.example().Owner
		if _, known := retiredBy[owner]; !known {
			anyKey := memory.Name{Owner: owner, Namespace: ns, Key: anyText}
			tenants, step, _ := quick.tenants(anyKey, 0)
			if len(tenants) == 0 || work != nil {
				tenants, step, _ = c.tenants(anyKey, 0)
			}
			if retiredBy[owner] = step; len(tenants) > 0 {
				retiredBy[owner] = -1
			}
		}
		if retiredBy[owner] == i {
			retirements = append(retirements, i)
		}
	}
	return retirements
}

// leftAlone reports whether no step after this one can have brought a name into a namespace.
func (p *proof) leftAlone(ns memory.Namespace, step int) bool {
	for i := step + 1; i < len(p.steps); i++ {
		if p.arrivals(areaOf(ns), i) != nil {
			return false
		}
	}
	return true
}

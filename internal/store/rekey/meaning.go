package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// This file is the rule for namespaces. For one owner, a namespace is
//
//	live      if a name in it is shown to be live,
//	retired   if one re-key took all of it while it was live, and no later one leads into it,
//	in doubt  otherwise.
//
// "Live" rests on one real name and "retired" on one pattern, so neither can be wrong.
// Leaders ask, and log the answer. Applying asks only whether an older version's policy is in doubt.

// A Meaning is what a namespace stands for: the records that a read of it showed in an era.
// A record in it proves it live, whatever the patterns say.
type Meaning struct {
	Status Status // Live, Retired or InDoubt
	Era    Era    // the present, or the last in which a Retired namespace was live
	// Withdrawn says that it is Retired by the rollback of the caller's own release.
	Withdrawn bool
}

// Meaning returns that of a live owner's namespace, to a caller at an app version.
func (h *History) Meaning(owner string, ns memory.Namespace, caller memory.Version) Meaning {
	if !h.renamesRows() || !slices.ContainsFunc(h.rows, func(s step) bool { return s.touches(ns) }) {
		return Meaning{Status: Live, Era: h.Era()}
	}
	p := newProof(h.rowsOf(owner), owner)
	status, by := p.standing(ns)
	// A rollback may leave other keys live. The release that was rolled back means its own.
	for _, i := range p.withdrawals(ns) {
		if _, whole := p.retires(i, ns); h.rows[i].version == caller && (!whole || i == by) {
			return Meaning{Status: Retired, Era: openEra(i), Withdrawn: true}
		}
	}
	if status == Retired {
		return Meaning{Status: Retired, Era: openEra(by)}
	}
	return Meaning{Status: status, Era: h.Era()}
}

// standing is the rule. By is the step that has retired the namespace, or -1.
func (p *proof) standing(ns memory.Namespace) (_ Status, by int) {
	touching := p.touching(ns)
	switch {
	case touching == nil || p.liveAt(ns, len(p.steps)):
		return Live, -1
	case slices.ContainsFunc(touching, p.unsure):
		return InDoubt, -1
	}
	for _, i := range slices.Backward(touching) {
		// A re-key leaves alone a new name that has no twin, as a/v/v when a goes to a/v. So its
		// other names must lie outside, unless it is a rollback and the namespace's only re-key.
		s := p.steps[i]
		if apart, whole := p.retires(i, ns); whole && (apart || s.rolledBack() && len(touching) == 1) {
			return Retired, i
		}
		if s.bringsIn(ns) {
			break
		}
	}
	return InDoubt, -1
}

// retires reports whether step i took the whole of a live namespace, and whether the names that it kept lie apart from that.
func (p *proof) retires(i int, ns memory.Namespace) (apart, whole bool) {
	s, own := p.steps[i], areaOf(ns)
	side, twin, _ := p.pair(i, own.generic(p.owner))
	if s.rolledBack() {
		return !s.fromRows.meets(&own), side == New && p.liveAt(twin.Namespace, i)
	}
	return !s.toRows.meets(&own), s.committed() && side == Old && p.liveAt(ns, i)
}

// touching returns the steps that may take the owner's records out of a namespace, or into it.
func (p *proof) touching(ns memory.Namespace) (steps []int) {
	for i, s := range p.steps {
		if s.touches(ns) && p.selects(i, p.owner) {
			steps = append(steps, i)
		}
	}
	return steps
}

func (s step) touches(ns memory.Namespace) bool { return s.takesOut(ns) || s.bringsIn(ns) }

// withdrawals returns, latest first, the rollbacks of keys right in a namespace that nothing has moved into since.
func (p *proof) withdrawals(ns memory.Namespace) (steps []int) {
	for _, i := range slices.Backward(p.touching(ns)) {
		if s := p.steps[i]; !s.rolledBack() && s.bringsIn(ns) {
			break
		}
		name, arrives := p.newNameIn(i, AnyKeyIn(p.owner, ns))
		if _, twin, _ := p.pair(i, name); arrives && name.Namespace == ns && !ns.Covers(twin.Namespace) && p.liveAt(twin.Namespace, i) {
			steps = append(steps, i)
		}
	}
	return steps
}

// AnyKeyIn returns a name that stands for the keys of a namespace in general.
func AnyKeyIn(owner string, ns memory.Namespace) memory.Name {
	return memory.Name{Owner: owner, Namespace: ns, Key: anyText}
}

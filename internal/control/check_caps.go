package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A policy goes by the name that it was set on, wherever re-keys have taken its memories. The leader
// refuses a call that would leave a memory with another cap than the operator has reason to expect.

type capping struct {
	wire.Policy
	*rekey.Capped
	from memory.Version // the app's floor from which it counts
}

// cappings returns the active and the waiting policies, with both names of a migration that may yet commit.
func (m *Machine) cappings() (all []capping) {
	renames := m.renames()
	if g := m.latest(); g != nil && g.mayYetCommit() {
		renames = append(renames, wire.Rename{Migration: g.Order.Migration, State: wire.BothNames})
	}
	history := compiled(renames)
	for _, p := range slices.Concat(m.policies.Ordered.Active, m.policies.Waiting) {
		b := cmp.Or(m.policies.Ordered.BindingOf(p.Namespace), &wire.Binding{Namespace: p.Namespace})
		all = append(all, capping{p, history.Capped(*b), max(p.Version, m.floors.App.Version)})
	}
	return all
}

// checkCapsKept refuses a re-key into a policy's names from outside. That would either end the moved
// memories at its start, or take the cap off those names.
func (m *Machine) checkCapsKept(mapping *rekey.Mapping) *memory.Error {
	all := m.cappings()
	var versions []memory.Version
	for _, c := range all {
		if !slices.Contains(versions, c.from) {
			versions = append(versions, c.from)
		}
	}
	for _, move := range movesIntoPolicies(all, mapping) {
		for _, version := range versions {
			before, after := tightest(all, move.Old, version), tightest(all, move.New, version)
			if after != nil && (before == nil || after.MaxTTLSeconds < before.MaxTTLSeconds) {
				return memory.Errorf(memory.Conflict, "the policy on %s caps this migration's new names at %v, and not its old ones; "+
					"choose other names, or set that cap on the old names first if it is meant for their memories, "+
					"or delete the policy and set it again where it belongs", after.Namespace, lifetime(after.Policy))
			}
		}
	}
	return nil
}

// movesIntoPolicies tries the areas of all policies, since the one that caps the old names may have a hole.
func movesIntoPolicies(all []capping, mapping *rekey.Mapping) (moves []rekey.Move) {
	var gaining []capping
	for _, c := range all {
		own := c.Moves(mapping)
		if moves = append(moves, own...); slices.ContainsFunc(own, c.Gains) {
			gaining = append(gaining, c)
		}
	}
	return slices.DeleteFunc(moves, func(move rekey.Move) bool {
		return !slices.ContainsFunc(gaining, func(c capping) bool { return c.Gains(move) })
	})
}

// tightest returns the policy that caps a name once the app's floor is at a version, or nil.
func tightest(all []capping, name memory.Name, version memory.Version) (found *capping) {
	for i, c := range all {
		replaces := func(next capping) bool {
			return next.Namespace == c.Namespace && c.from < next.from && next.from <= version
		}
		if c.from <= version && (found == nil || c.MaxTTLSeconds < found.MaxTTLSeconds) && c.Has(name) && !slices.ContainsFunc(all, replaces) {
			found = &all[i]
		}
	}
	return found
}

// checkDelete refuses to call a namespace's policy deleted if it has none, unless the caller is polling a delete.
func (m *Machine) checkDelete(call *wire.Call) *memory.Error {
	ns := call.Policy.Namespace
	if m.policies.has(ns) || slices.ContainsFunc(m.policies.Unlogged, func(c policyChange) bool { return c.Namespace == ns }) {
		return nil
	}
	for _, c := range m.cappings() {
		if c.HasFollowedInto(ns) {
			return memory.Errorf(memory.Conflict, "there is no policy on %s, but the one on %s has followed its memories there; delete or change it by that name", ns, c.Namespace)
		}
	}
	if m.hasAccepted(call) {
		return nil
	}
	return memory.Errorf(memory.NotFound, "there is no policy on %s; unless it was deleted long ago, check the name with `lethe policy list`", ns)
}

// checkLoosening refuses a longer lifetime for memories that a shorter policy has followed to this namespace.
func (m *Machine) checkLoosening(p wire.Policy) *memory.Error {
	all := m.cappings()
	if slices.ContainsFunc(all, func(c capping) bool { return c.Namespace == p.Namespace && c.MaxTTLSeconds >= p.MaxTTLSeconds }) {
		return nil
	}
	for _, c := range all {
		if c.MaxTTLSeconds < p.MaxTTLSeconds && c.HasFollowedInto(p.Namespace) {
			return memory.Errorf(memory.Conflict, "the policy on %s has followed its memories to %s, and would go on capping them at %v; "+
				"change it by its own name, or give --confirm to have both", c.Namespace, p.Namespace, lifetime(c.Policy))
		}
	}
	return nil
}

func lifetime(p wire.Policy) time.Duration { return time.Duration(p.MaxTTLSeconds) * time.Second }

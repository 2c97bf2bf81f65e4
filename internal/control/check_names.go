package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// This file has the leader's checks of names. They see only the applied state, so they allow
// for either end of the open migration, and no other call that BearsOnNames may be under way.

// BearsOnNames reports whether a call depends on CheckNames, or could make its answer false.
func BearsOnNames(verb wire.Verb) bool {
	return verb == wire.StartMigration || verb == wire.SetPolicy || verb == wire.DeletePolicy
}

// CheckNames refuses, before it is logged, a call that the log would accept and may get wrong.
func (m *Machine) CheckNames(call *wire.Call) *memory.Error {
	switch {
	case m.binary < memory.StrictVersion || !BearsOnNames(call.Verb) || m.check(call) != nil || m.recall(call.ID) != nil:
	case call.Verb == wire.StartMigration:
		return m.checkStart(call)
	case call.Verb == wire.SetPolicy:
		return m.checkPolicy(call.Policy)
	}
	return nil
}

func (m *Machine) checkStart(call *wire.Call) *memory.Error {
	spec, last := *call.Migration, m.latest()
	if at := m.find(spec.Name); at >= 0 && !m.migrations[at].leftNoTrace() {
		switch g := m.migrations[at]; {
		case g.Order.DryRun && call.DryRun:
			return nil // whatever the log makes of it moves nothing
		case !g.Order.DryRun && (g.Active || g.Finished || sameMigration(m.sealed(spec), g.Order.Migration)):
			return nil // the log reports on that one, or starts again what has passed these checks
		}
	}
	if last != nil && !last.Finished {
		// The log would refuse it too, unless that one ends first, and so retires more names.
		return m.errOneAtATime(last)
	}
	if err := m.checkReuse(spec); err != nil {
		return err
	}
	spec = m.sealed(spec)
	mapping, _ := rekey.Compile(spec) // as checkReuse has
	before, after := m.history(), m.history(spec)
	if earlier, revives := before.Revives(mapping); revives {
		return errReuse(earlier)
	}
	for _, p := range slices.Concat(m.policies.Ordered.Active, m.policies.Waiting) {
		switch ns := p.Namespace; {
		case m.policies.Ordered.BindingOf(ns) != nil:
		case after.Forgets(ns, m.commits()):
			return errUnbound(ns, memory.StrictVersion)
		case slices.Contains(m.policies.Waiting, p) && !m.bindsAlike(before, after, ns):
			return errUnbound(ns, memory.MendedVersion)
		}
	}
	return nil
}

func errUnbound(ns memory.Namespace, floor memory.Version) *memory.Error {
	return memory.Errorf(memory.Conflict, "the policy on %s might not follow its records through this migration; "+
		"delete it and set it again at store floor %d or above, or once the migration has ended on the namespaces that have them then", ns, floor)
}

// bindsAlike reports whether a policy that waits means the same if it is bound only after one more commit.
func (m *Machine) bindsAlike(before, after *rekey.History, ns memory.Namespace) bool {
	return after.KeepsPolicy(before, ns) && (m.mended() || after.CensusAgrees(ns))
}

func (m *Machine) checkPolicy(p *wire.Policy) *memory.Error {
	ns, ps := p.Namespace, &m.policies
	known := slices.ContainsFunc(ps.Waiting, in(ns)) || slices.ContainsFunc(ps.Ordered.Active, in(ns))
	waits := p.Version > m.floors.App.Version
	if ps.Ordered.BindingOf(ns) != nil || m.bindsAtOnce(ns) || known && !waits && !m.seals() {
		return nil // it means what it did, or the log sees to it
	}
	before := m.history()
	after := before
	if g := m.latest(); g != nil && g.mayYetCommit() {
		after = m.history(g.Order.Migration)
	}
	switch {
	case !before.VouchesForPolicy(ns):
		return errPolicyInDoubt
	case !m.strict() && !known && before.Overcovers(ns):
		return errPolicyNeedsFloor(memory.StrictVersion, "would also cover records that a migration has taken out of the namespace")
	case !m.strict() && !known && (before.Forgets(ns, 0) || after.Forgets(ns, 0)):
		return errPolicyNeedsFloor(memory.StrictVersion, "would miss records that a migration has taken out of the namespace")
	case !m.mended() && (!before.CensusAgrees(ns) || after != before && !after.CensusAgrees(ns)):
		return errPolicyNeedsFloor(memory.MendedVersion, "might not cover what its namespace means after so many migrations")
	case waits && !m.bindsAlike(before, after, ns):
		return memory.Errorf(memory.Conflict, "while it waits for its floor, this policy might not follow its records through migration %q; "+
			"set it for the current floor, or on the namespaces that have them once that has ended", m.latest().Order.Name)
	}
	return nil
}

func errPolicyNeedsFloor(floor memory.Version, harm string) *memory.Error {
	return memory.Errorf(memory.NeedsFloor, "below store floor %[1]d, this policy %[2]s; "+
		"set it on narrower, current namespaces, or run `lethe floor raise --fleet store %[1]d`", floor, harm)
}

// mayYetCommit holds even while a rollback is being audited, since a gap undoes that.
func (g *migration) mayYetCommit() bool {
	return !g.Order.DryRun && slices.Contains([]wire.Phase{wire.Check, wire.Move, wire.Audit}, g.Order.Phase)
}

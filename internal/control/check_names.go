package control

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// This file has the leader's checks of names. They see only the applied state, so they allow
// for either end of the open migration, and no other call that BearsOnNames may be under way.

// BearsOnNames reports whether a call depends on these checks, or could make its answer false.
func BearsOnNames(verb wire.Verb) bool {
	return verb == wire.StartMigration || verb == wire.SetPolicy || verb == wire.DeletePolicy
}

// CheckNames refuses, before it is logged, a re-key or a policy's delete that the log would accept and may get wrong.
func (m *Machine) CheckNames(call *wire.Call) *memory.Error {
	switch {
	case call.Verb == wire.StartMigration && m.isNew(call):
		return m.checkStart(call)
	case call.Verb == wire.DeletePolicy && m.isNew(call):
		return m.checkDelete(call.Policy.Namespace)
	}
	return nil
}

// isNew is false for a call that the log refuses whatever its names, or has answered before.
// Store version 2, which tests play, checked none.
func (m *Machine) isNew(call *wire.Call) bool {
	return m.binary >= memory.StrictVersion && m.check(call) == nil && m.recall(call.ID) == nil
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
	plain, _ := rekey.Compile(spec) // as checkReuse has
	spec = m.sealed(spec)
	mapping, _ := rekey.Compile(spec)
	before, after := m.history(), m.history(spec)
	if earlier, revives := before.Revives(mapping); revives {
		return errReuse(earlier)
	}
	for _, p := range slices.Concat(m.policies.Ordered.Active, m.policies.Waiting) {
		switch ns := p.Namespace; {
		case m.policies.Ordered.BindingOf(ns) != nil:
		case after.Forgets(ns, m.commits()):
			return errUnbound(ns, memory.StrictVersion)
		case slices.Contains(m.policies.Waiting, p) && !after.KeepsPolicy(before, ns):
			return errUnbound(ns, memory.MendedVersion)
		}
	}
	for _, ns := range m.policies.unsettled() {
		if m.wouldMistakePrefix(ns, after) {
			return errPrefixUnderPolicy(ns)
		}
	}
	return cmp.Or(m.checkCapsKept(plain), m.checkKeysKept(plain))
}

// wouldMistakePrefix reports whether a policy of store version 3 or 4 would be wrong about a name of the next
// commit, whatever it is wrong about already.
func (m *Machine) wouldMistakePrefix(ns memory.Namespace, after *rekey.History) bool {
	b := m.eventualBinding(ns)
	if b == nil || m.bindsPlainly() && m.verdictOn(ns).doubt == "" { // the leader is about to restate it
		return false
	}
	follows, ok := after.Restate(ns, b)
	if !ok { // it depends on the owner, so it may follow any
		return after.MistakesTwinlessFrom(m.commits(), ns, 0, make([][]int, 1+len(ns.Labels())))
	}
	return after.MistakesTwinlessFrom(m.commits(), ns, b.Commits, follows)
}

func errPrefixUnderPolicy(ns memory.Namespace) *memory.Error {
	return memory.Errorf(memory.NeedsFloor, "below store floor %[2]d, a policy on %[1]s cannot follow a re-key that adds a prefix, since it would be wrong about a memory "+
		"whose name is just that prefix, or has it twice; run `lethe floor raise --fleet store %[2]d`, or set the policy only on the re-key's new namespace, once that has started", ns, memory.PlainVersion)
}

func errUnbound(ns memory.Namespace, floor memory.Version) *memory.Error {
	return memory.Errorf(memory.Conflict, "the policy on %s might not follow its records through this migration; "+
		"delete it and set it again at store floor %d or above, or once the migration has ended on the namespaces that have them then", ns, floor)
}

// admitPolicy returns the call with what its namespace means, where the log can be told.
func (m *Machine) admitPolicy(call wire.Call) (*wire.Call, *memory.Error) {
	if call.Naming != (wire.Naming{}) && (call.Verb != wire.SetPolicy || !m.bindsPlainly()) {
		return nil, wire.ErrNamingNeedsFloor
	}
	if call.Binding = nil; call.Verb != wire.SetPolicy {
		return m.Admit(&call)
	}
	if call.Migration = nil; !m.isNew(&call) {
		return &call, nil
	}
	if !call.Naming.Confirm {
		if err := m.checkLoosening(*call.Policy); err != nil {
			return nil, err
		}
	}
	p, ps := call.Policy, &m.policies
	ns, waits := p.Namespace, p.Version > m.floors.App.Version
	old, active := ps.Ordered.BindingOf(ns), slices.ContainsFunc(ps.Ordered.Active, in(ns))
	switch label := ns.Wildcard(); {
	case label != "" && old == nil && !active && !call.Naming.Confirm:
		return nil, invalid("a policy takes %q as plain text, and not as a pattern, so this one would cap nothing else; "+
			"set it on the parent namespace or on each one, or give --confirm if that really is the label", label)
	case old != nil && (!call.Naming.CurrentNames || old.Follows == wire.FollowsNone):
		call.Binding = m.restatedBy(&call, active && waits)
		return &call, nil // it means what it did
	case active && call.Naming == (wire.Naming{Confirm: true}) && slices.Contains(ps.Ordered.Active, *p):
		return &call, nil // one of store version 2, which stays as it is
	case active && waits && m.bindsPlainly():
		return nil, memory.Errorf(memory.Conflict, "this would change what the policy covers ahead of app floor %d; set it for the current floor first", p.Version)
	case call.Naming.CurrentNames:
		call.Binding = &wire.Binding{Namespace: ns, Commits: m.commits(), Follows: wire.FollowsNone}
		if old != nil {
			call.Binding.Commits = old.Commits // it keeps what it has followed since
		}
		return &call, nil
	}
	return &call, m.decide(&call, active && waits)
}

// decide applies the rule for namespaces to a policy that has no meaning yet.
func (m *Machine) decide(call *wire.Call, bindsLate bool) *memory.Error {
	ns, history := call.Policy.Namespace, m.history()
	follows, ok := history.Follows(ns)
	switch {
	case !ok:
		return memory.Errorf(memory.Conflict, "after %s, this namespace may mean more than one set of records; set the policy on the namespaces that have them now, "+
			"with --current-names from store floor %d on", history.Blame(ns), memory.PlainVersion)
	case m.bindsPlainly():
		call.Binding = &wire.Binding{Namespace: ns, Commits: m.commits(), Follows: wire.Follows(wire.JSON(follows))}
	case !history.Upholds(ns, &wire.Binding{Commits: m.commits(), Proved: true}) || !history.VouchesForPolicy(ns):
		return memory.Errorf(memory.NeedsFloor, "below store floor %[1]d, this policy might not cover what its namespace means; "+
			"set it on narrower, current namespaces, or run `lethe floor raise --fleet store %[1]d`", memory.PlainVersion)
	case history.MistakesTwinless(ns, m.commits(), follows) || m.ifCommitted().MistakesTwinless(ns, m.commits(), follows):
		return errPrefixUnderPolicy(ns)
	case bindsLate:
		return m.checkLateBinding(ns)
	}
	return nil
}

// ifCommitted returns the history as it will be if the open migration, if any, commits.
func (m *Machine) ifCommitted() *rekey.History {
	if g := m.latest(); g != nil && g.mayYetCommit() {
		return m.history(g.Order.Migration)
	}
	return m.history()
}

// checkLateBinding is for a policy of store version 2, which version 4 binds only once its replacement is ordered.
func (m *Machine) checkLateBinding(ns memory.Namespace) *memory.Error {
	if g := m.latest(); g != nil && g.mayYetCommit() && !m.ifCommitted().KeepsPolicy(m.history(), ns) {
		return memory.Errorf(memory.Conflict, "while it waits for its floor, this policy might not follow its records through migration %q; "+
			"set it for the current floor, or on the namespaces that have them once that has ended", g.Order.Name)
	}
	return nil
}

// mayYetCommit holds even while a rollback is being audited, since a gap undoes that.
func (g *migration) mayYetCommit() bool {
	return !g.Order.DryRun && slices.Contains([]wire.Phase{wire.Check, wire.Move, wire.Audit}, g.Order.Phase)
}

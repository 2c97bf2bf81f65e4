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
		return m.checkDelete(call)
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
	if earlier, revives := m.history().Revives(mapping); revives {
		return errReuse(earlier)
	}
	return cmp.Or(m.checkCapsKept(plain), m.checkKeysKept(plain, call.HandTo))
}

// admitPolicy returns the call with what its namespace means, where the log can be told.
func (m *Machine) admitPolicy(call wire.Call) (*wire.Call, *memory.Error) {
	if call.Naming != (wire.Naming{}) && call.Verb != wire.SetPolicy {
		return nil, invalid("current_names and confirm are for setting a policy")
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
	switch misspelled := checkSpelling(ns); {
	case misspelled != nil && old == nil && !active && !call.Naming.Confirm:
		return nil, misspelled
	case old != nil && call.Naming == (wire.Naming{Confirm: true}) && (!active || !waits):
		call.Binding = new(old.Confirmed())
		return &call, nil
	case old != nil && (!call.Naming.CurrentNames || old.Follows == wire.FollowsNone):
		return &call, nil // it means what it did
	case active && waits && m.bindsPlainly():
		return nil, memory.Errorf(memory.Conflict, "this would change what the policy covers ahead of app floor %d; set it for the current floor first", p.Version)
	case call.Naming.CurrentNames:
		call.Binding = &wire.Binding{Namespace: ns, Commits: m.commits(), Follows: wire.FollowsNone}
		if old != nil {
			call.Binding.Commits = old.Commits // it keeps what it has followed since
		}
		return &call, nil
	}
	return &call, m.decide(&call)
}

// checkSpelling refuses a policy's namespace that seems meant for other memories than it covers.
func checkSpelling(ns memory.Namespace) *memory.Error {
	id, parts := ns.ConversationID(), ns
	if id != nil {
		parts = memory.NewNamespace(id...)
	}
	switch label := parts.Wildcard(); {
	case label != "":
		return invalid("a policy takes %q as plain text, and not as a pattern, so this one would cap nothing else; "+
			"set it on the parent namespace or on each one, or give --confirm if that really is the label", label)
	case len(id) > 1 && (ns != memory.Conversation(id) || !slices.Contains(id, memory.OwnerLabel)):
		return invalid(`%s, so this policy may cap no thread; give the labels as in ["%s", "%s/trip"], which caps that thread of every owner, or give --confirm if they are stored as given`,
			memory.ConversationAdvice, memory.Conversations, memory.OwnerLabel)
	}
	return nil
}

// decide applies the rule for namespaces to a policy that has no meaning yet.
func (m *Machine) decide(call *wire.Call) *memory.Error {
	ns, history := call.Policy.Namespace, m.history()
	follows, ok := history.Follows(ns)
	if !ok {
		return memory.Errorf(memory.Conflict, "after %s, this namespace may mean more than one set of records; set the policy on the namespaces that have them now, "+
			"with --current-names", history.Blame(ns))
	}
	call.Binding = &wire.Binding{Namespace: ns, Commits: m.commits(), Follows: wire.Follows(wire.JSON(follows))}
	return nil
}

// mayYetCommit holds even while a rollback is being audited, since a gap undoes that.
func (g *migration) mayYetCommit() bool {
	return !g.Order.DryRun && slices.Contains([]wire.Phase{wire.Check, wire.Move, wire.Audit}, g.Order.Phase)
}

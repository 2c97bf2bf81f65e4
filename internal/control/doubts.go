package control

import (
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A stored policy keeps the meaning that its store version gave it, since what it has hidden must stay
// hidden. Where today's rule would not give it that meaning, it is in doubt. The raise to store floor 5
// waits for those after its fence, since only then can the operator's answer be stored.

// bindsPlainly reports whether the leader decides what a policy means.
func (m *Machine) bindsPlainly() bool { return m.floors.Store.Fence() >= memory.PlainVersion }

// noteDoubts runs at that fence, and after a restore.
func (m *Machine) noteDoubts() {
	ps, history := &m.policies, m.history()
	ps.InDoubt = nil
	for _, p := range slices.Concat(ps.Ordered.Active, ps.Waiting) {
		ns := p.Namespace
		if m.bindsAtOnce(ns) {
			m.bind(ns) // one that has waited since floor 3
		}
		b := ps.Ordered.BindingOf(ns)
		if (b == nil || b.Follows == "") && !slices.Contains(ps.InDoubt, ns) && (ns.Wildcard() != "" || !history.Upholds(ns, b)) {
			ps.InDoubt = append(ps.InDoubt, ns)
		}
	}
	m.save(layout.ControlPolicies.Key(), ps)
}

func (ps *policies) settle(ns memory.Namespace) {
	ps.InDoubt = slices.DeleteFunc(ps.InDoubt, func(other memory.Namespace) bool { return other == ns })
}

// awaitsDoubts reports whether a policy in doubt holds back the end of a fleet's raise.
func (m *Machine) awaitsDoubts(fleet memory.Fleet) bool {
	return fleet == memory.StoreFleet && m.floors.Store.Version < memory.PlainVersion && len(m.policies.InDoubt) > 0
}

func (m *Machine) waitForDoubts(fleet memory.Fleet) (lines []string) {
	if !m.awaitsDoubts(fleet) {
		return nil
	}
	history := m.history()
	for _, ns := range m.policies.InDoubt {
		cause := fmt.Sprintf("may not cover what it means after %s; set it again with --current-names, or", history.Blame(ns))
		if label := ns.Wildcard(); label != "" {
			cause = fmt.Sprintf("takes %q as plain text and not as a pattern; set it again", label)
		}
		lines = append(lines, fmt.Sprintf("the policy on %s, which %s with --confirm to keep what it covers, or delete it", ns, cause))
	}
	return lines
}

// rebind applies what the leader has decided for a policy, and reports whether that is news.
func (m *Machine) rebind(call *wire.Call) bool {
	ps, ns := &m.policies, call.Policy.Namespace
	if call.Naming.Confirm || call.Binding != nil {
		ps.settle(ns)
	}
	if old := ps.Ordered.BindingOf(ns); call.Binding == nil || old != nil && *old == *call.Binding {
		return false
	}
	ps.unbind(ns)
	ps.Ordered.Bindings = append(ps.Ordered.Bindings, *call.Binding)
	return true
}

func (ps *policies) unbind(ns memory.Namespace) {
	ps.Ordered.Bindings = slices.DeleteFunc(slices.Clone(ps.Ordered.Bindings), func(b wire.Binding) bool { return b.Namespace == ns })
}

package control

import (
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/wire"
)

// A policy waits for its floor, then is ordered, then is logged by every shard.
// Each list has at most one entry for a namespace.
type policies struct {
	Waiting []wire.Policy `json:"waiting"`
	Ordered wire.Policies `json:"ordered"` // shared with Views, so never changed in place
	// Unlogged is the ordered changes that some shard has yet to report.
	Unlogged []policyChange `json:"unlogged"`
	// Kept is the policies that store version 5 has upheld or confirmed, and left to an older version's rule.
	Kept []memory.Namespace `json:"kept,omitempty"`
}

type policyChange struct {
	Namespace memory.Namespace `json:"namespace"`
	Revision  uint64           `json:"revision"`
	OfWaiting bool             `json:"of_waiting,omitzero"` // it only replaces a waiting policy; from store floor 4
}

func (c policyChange) logged(s *wire.ShardReport) bool { return s.Policies >= c.Revision }

func in(ns memory.Namespace) func(wire.Policy) bool {
	return func(p wire.Policy) bool { return p.Namespace == ns }
}

func (ps *policies) has(ns memory.Namespace) bool {
	return slices.ContainsFunc(ps.Waiting, in(ns)) || slices.ContainsFunc(ps.Ordered.Active, in(ns))
}

func (m *Machine) setPolicy(call *wire.Call) wire.Reply {
	ps, p := &m.policies, *call.Policy
	known := ps.has(p.Namespace)
	if !known && len(ps.Waiting)+len(ps.Ordered.Active) >= maxPolicies {
		return refuse(memory.Errorf(memory.TooLarge, "there are %d policies, which is the limit; delete one, or cover several namespaces by their parent", maxPolicies))
	}
	rebound := m.bindsPlainly() && ps.rebind(call.Binding)
	if call.Naming.Confirm {
		ps.keep(p.Namespace)
	}
	if call.Naming.Confirm && known && ps.Ordered.BindingOf(p.Namespace) == nil {
		m.save(layout.ControlPolicies.Key(), ps) // one of store version 2 stays as it is
		return wire.Reply{Policy: m.policyStatus(p, wire.PolicyActive)}
	}
	if m.mended() && ps.Ordered.BindingOf(p.Namespace) == nil { // as in store version 4
		if !m.history().VouchesForPolicy(p.Namespace) {
			return refuse(errPolicyInDoubt)
		}
		if m.bindsAtOnce(p.Namespace) {
			m.bind(p.Namespace)
		}
	}
	again, active := slices.Contains(ps.Waiting, p), slices.Contains(ps.Ordered.Active, p)
	owesEvidence := m.dropWaiting(p.Namespace) && !again
	if !active || rebound || m.strict() && ps.Ordered.BindingOf(p.Namespace) == nil {
		ps.Waiting = append(ps.Waiting, p)
	}
	if owesEvidence && active {
		m.orderPolicy(p.Namespace, p)
	} else if owesEvidence {
		m.revisePolicies()
		ps.Unlogged = slices.DeleteFunc(ps.Unlogged, func(c policyChange) bool { return c.Namespace == p.Namespace && c.OfWaiting })
		ps.Unlogged = append(ps.Unlogged, policyChange{p.Namespace, ps.Ordered.Revision, true})
	}
	m.save(layout.ControlPolicies.Key(), ps)
	m.advancePolicies()
	return wire.Reply{Policy: m.policyStatus(p, wire.PolicyActive)}
}

func (m *Machine) deletePolicy(ns memory.Namespace) wire.Reply {
	ps := &m.policies
	if m.dropWaiting(ns) || slices.ContainsFunc(ps.Ordered.Active, in(ns)) {
		m.orderPolicy(ns)
	}
	ps.unbind(ns)
	m.save(layout.ControlPolicies.Key(), ps)
	return wire.Reply{Policy: m.policyStatus(wire.Policy{Namespace: ns}, wire.PolicyDeleted)}
}

// dropWaiting takes away a namespace's waiting policy, and reports whether a restore must hear of
// that from the shards. The last pulse, which may be of any age, would bring the policy back.
func (m *Machine) dropWaiting(ns memory.Namespace) (owesEvidence bool) {
	ps := &m.policies
	waited := slices.ContainsFunc(ps.Waiting, in(ns))
	ps.Waiting = slices.DeleteFunc(ps.Waiting, in(ns))
	return waited && m.shardsNoteWaiting()
}

func (m *Machine) shardsNoteWaiting() bool { return m.mended() && m.backups.State != "" }

func (m *Machine) revisePolicies() {
	ps := &m.policies
	ps.Ordered.Revision, ps.Ordered.Waiting, ps.Ordered.Restates = ps.Ordered.Revision+1, nil, 0
	if m.shardsNoteWaiting() {
		ps.Ordered.Waiting = &wire.WaitingPolicies{Policies: slices.Clone(ps.Waiting), Bindings: ps.Ordered.Bindings}
	}
}

// orderPolicy replaces a namespace's policy with the given one, or with none.
func (m *Machine) orderPolicy(ns memory.Namespace, replacement ...wire.Policy) {
	ps := &m.policies
	ps.Ordered.Active = append(slices.DeleteFunc(slices.Clone(ps.Ordered.Active), in(ns)), replacement...)
	m.revisePolicies()
	ps.Unlogged = slices.DeleteFunc(ps.Unlogged, func(c policyChange) bool { return c.Namespace == ns })
	ps.Unlogged = append(ps.Unlogged, policyChange{ns, ps.Ordered.Revision, false})
}

func (m *Machine) advancePolicies() {
	ps, changed := &m.policies, false
	for _, p := range slices.Clone(ps.Waiting) {
		if p.Version <= m.floors.App.Version {
			m.dropWaiting(p.Namespace)
			m.orderPolicy(p.Namespace, p)
			m.bind(p.Namespace)
			changed = true
		}
	}
	for len(ps.Unlogged) > 0 && floor.Everywhere(m.shards, ps.Unlogged[0].logged) {
		ps.Unlogged, changed = ps.Unlogged[1:], true
	}
	if changed {
		m.save(layout.ControlPolicies.Key(), ps)
	}
}

// deleting returns the deletes that are still on their way.
func (m *Machine) deleting() []wire.PolicyStatus {
	all := []wire.PolicyStatus{}
	for _, change := range m.policies.Unlogged {
		if !change.OfWaiting && !slices.ContainsFunc(m.policies.Ordered.Active, in(change.Namespace)) {
			all = append(all, *m.policyStatus(wire.Policy{Namespace: change.Namespace}, wire.PolicyDeleted))
		}
	}
	return all
}

// policyStatus reports the given state, unless the change is still on its way.
func (m *Machine) policyStatus(p wire.Policy, state wire.PolicyState) *wire.PolicyStatus {
	status := &wire.PolicyStatus{Policy: p, State: wire.PolicyWaiting, WaitingFor: []string{}}
	early := p.Version > m.floors.App.Version
	at := slices.IndexFunc(m.policies.Unlogged, func(c policyChange) bool { return c.Namespace == p.Namespace && (early || !c.OfWaiting) })
	if at >= 0 {
		status.WaitingFor = m.waitForShards(m.policies.Unlogged[at].logged, fmt.Sprint("log the policy of ", p.Namespace))
	}
	if early {
		status.WaitingFor = append(status.WaitingFor, m.waitForFloor(p.Version))
	} else if at < 0 {
		status.State = state
	}
	return status
}

// rebind applies what the leader has decided for a policy, if anything, and reports whether that is news.
func (ps *policies) rebind(b *wire.Binding) bool {
	if b == nil {
		return false
	}
	if old := ps.Ordered.BindingOf(b.Namespace); old != nil && *old == *b {
		return false
	}
	ps.unbind(b.Namespace)
	ps.Ordered.Bindings = append(ps.Ordered.Bindings, *b)
	return true
}

func (ps *policies) unbind(ns memory.Namespace) {
	ps.Ordered.Bindings = slices.DeleteFunc(slices.Clone(ps.Ordered.Bindings), func(b wire.Binding) bool { return b.Namespace == ns })
	ps.Kept = slices.DeleteFunc(ps.Kept, func(other memory.Namespace) bool { return other == ns })
}

package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A stored policy keeps the meaning that its store version gave it, since what it has hidden must stay
// hidden. If today's rule gives it just that meaning, the leader upholds it. Otherwise it is in doubt.
//
// The leader begins no raise to store floor 5 beside a policy in doubt, unless it is told to: the operator's
// answer can be stored only behind the fence, and from there is no way back. The raise then waits for it.

// bindsPlainly reports whether the leader decides what a policy means.
func (m *Machine) bindsPlainly() bool { return m.floors.Store.Fence() >= memory.PlainVersion }

// bindWaiting runs at that fence, and after a restore. It is for the policies that have waited since floor 3.
func (m *Machine) bindWaiting() {
	for _, p := range m.policies.Waiting {
		if m.bindsAtOnce(p.Namespace) {
			m.bind(p.Namespace)
		}
	}
	m.save(layout.ControlPolicies.Key(), &m.policies)
}

// unsettled returns the policies of older store versions that have been neither upheld nor confirmed.
func (ps *policies) unsettled() (all []memory.Namespace) {
	skip := map[memory.Namespace]bool{}
	for _, b := range ps.Ordered.Bindings {
		skip[b.Namespace] = b.Follows != ""
	}
	for _, ns := range ps.Kept {
		skip[ns] = true
	}
	for _, p := range slices.Concat(ps.Ordered.Active, ps.Waiting) {
		if !skip[p.Namespace] {
			all, skip[p.Namespace] = append(all, p.Namespace), true
		}
	}
	return all
}

// A verdict is what the rule says of an unsettled policy. No replica's state depends on it.
type verdict struct {
	doubt    string        // the cause and the way out, or nothing
	restated *wire.Binding // the same reach in today's form, if it has one
}

// verdicts are kept while the history is the same, since every tick and status asks.
type verdicts struct {
	renames int
	history *rekey.History
	of      map[wire.Binding]verdict
}

func (m *Machine) verdictOn(ns memory.Namespace) verdict {
	known := &m.verdicts
	if renames := len(m.renames()); known.of == nil || known.renames != renames {
		*known = verdicts{renames, m.history(), map[wire.Binding]verdict{}}
	}
	b, key := m.eventualBinding(ns), wire.Binding{Namespace: ns, Commits: -1}
	if b != nil {
		key = *b
	}
	if _, ok := known.of[key]; !ok {
		known.of[key] = judge(known.history, ns, b)
	}
	return known.of[key]
}

// eventualBinding returns a policy's, or the one that bindWaiting would give it, or nil.
func (m *Machine) eventualBinding(ns memory.Namespace) *wire.Binding {
	b := m.policies.Ordered.BindingOf(ns)
	if b == nil && m.bindsAtOnce(ns) {
		b = &wire.Binding{Namespace: ns, Commits: m.commits(), Proved: true}
	}
	return b
}

func judge(history *rekey.History, ns memory.Namespace, b *wire.Binding) verdict {
	const otherwise = " with --confirm to keep what it covers, or delete it"
	if label := ns.Wildcard(); label != "" {
		return verdict{doubt: fmt.Sprintf("takes %q as plain text and not as a pattern; set it again", label) + otherwise}
	}
	var follows [][]int
	upheld := history.Upholds(ns, b)
	if upheld && b != nil {
		follows, upheld = history.Restate(ns, b)
	}
	switch {
	case !upheld:
		return verdict{doubt: fmt.Sprintf("may not cover what it means after %s; set it again with --current-names, or", history.Blame(ns)) + otherwise}
	case b == nil:
		return verdict{}
	}
	v := verdict{restated: &wire.Binding{Namespace: ns, Commits: b.Commits, Follows: wire.Follows(wire.JSON(follows))}}
	if history.MistakesTwinless(ns, b.Commits, follows) {
		v.doubt = fmt.Sprintf("after %s is wrong about a memory whose name is a bare or doubled prefix; set it again as it is to mend that, or", history.Blame(ns)) + otherwise
	}
	return v
}

// restatedBy returns the binding, if any, that a stored policy gets by being set again.
func (m *Machine) restatedBy(call *wire.Call, aheadOfItsFloor bool) *wire.Binding {
	ns := call.Policy.Namespace
	if call.Naming.Confirm || aheadOfItsFloor || !m.bindsPlainly() || !slices.Contains(m.policies.unsettled(), ns) {
		return nil
	}
	return m.verdictOn(ns).restated
}

// inDoubt returns the policies that wait for the operator.
func (m *Machine) inDoubt() []memory.Namespace {
	if m.binary < memory.PlainVersion || !m.mended() && !m.bindsPlainly() {
		return nil
	}
	return slices.DeleteFunc(m.policies.unsettled(), func(ns memory.Namespace) bool { return m.verdictOn(ns).doubt == "" })
}

func (m *Machine) describeDoubts() []string {
	return firstLines(m.inDoubt(), "policies in doubt", func(ns memory.Namespace) string {
		return fmt.Sprintf("the policy on %s, which %s", ns, m.verdictOn(ns).doubt)
	})
}

// admitRaise returns a raise in the form that store version 4 logs.
func (m *Machine) admitRaise(call wire.Call) (*wire.Call, *memory.Error) {
	f, despite := &m.floors.Store, call.DespiteDoubts
	if call.DespiteDoubts = false; call.Verb != wire.RaiseFloor {
		return m.Admit(&call)
	}
	if despite || f.Raise != nil || !m.passesDoubts(call.Fleet, call.Version) || !m.isNew(&call) {
		return &call, nil
	}
	if doubts := m.describeDoubts(); len(doubts) > 0 {
		return nil, memory.Errorf(memory.Conflict, "the raise has not begun, since it would wait for %s. A policy can be deleted now, but set again so only behind the fence, "+
			"from which there is no way back to store version %d. To go there, repeat this with --despite-doubts", strings.Join(doubts, "; and for "), f.Version)
	}
	return &call, nil
}

// passesDoubts reports whether a raise to a version must settle the stored policies.
func (m *Machine) passesDoubts(fleet memory.Fleet, target memory.Version) bool {
	return fleet == memory.StoreFleet && m.floors.Store.Version < memory.PlainVersion && target >= memory.PlainVersion
}

func (m *Machine) awaitsPolicies(fleet memory.Fleet) bool {
	return m.passesDoubts(fleet, m.floors.Store.Fence()) && m.policies.unsettled() != nil
}

func (m *Machine) waitForPolicies(fleet memory.Fleet) []string {
	if !m.passesDoubts(fleet, m.floors.Store.Target()) {
		return nil
	}
	lines := m.describeDoubts()
	if len(lines) == 0 && m.awaitsPolicies(fleet) {
		return []string{"the control group to uphold the stored policies"}
	}
	return lines
}

// upheld returns what the leader logs for the unsettled policies that are in no doubt. Restated, they
// follow later re-keys by today's rule. One of store version 2 has no binding, and stays as it is.
func (m *Machine) upheld() (all []wire.Binding) {
	if !m.bindsPlainly() || m.restoring() {
		return nil
	}
	for _, ns := range m.policies.unsettled() {
		if v := m.verdictOn(ns); v.doubt == "" {
			all = append(all, *cmp.Or(v.restated, &wire.Binding{Namespace: ns}))
		}
	}
	return all
}

// uphold applies that.
func (m *Machine) uphold(upheld []wire.Binding) {
	if len(upheld) == 0 {
		return
	}
	ps, restated := &m.policies, false
	unsettled := ps.unsettled()
	for _, b := range upheld {
		switch {
		case !slices.Contains(unsettled, b.Namespace):
		case b.Follows == "":
			ps.keep(b.Namespace)
		default:
			restated = ps.rebind(&b) || restated
		}
	}
	if restated {
		m.revisePolicies()
		ps.Ordered.Restates = ps.Ordered.Revision - 1
	}
	m.save(layout.ControlPolicies.Key(), ps)
}

func (ps *policies) keep(ns memory.Namespace) {
	if slices.Contains(ps.unsettled(), ns) {
		ps.Kept = append(ps.Kept, ns)
	}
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

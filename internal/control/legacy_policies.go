package control

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// The rules of store versions 1 to 4 can make a policy end memories that it was never meant for. So behind the
// fence of version 5 the leader gives each such policy today's form, by entries that version 5 applies alike.
// Shards keep hidden what it has hidden, as after any change of a policy.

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

// awaitsPolicies holds the raise to store floor 5 until the leader has restated them.
func (m *Machine) awaitsPolicies(fleet memory.Fleet) bool {
	return fleet == memory.StoreFleet && m.floors.Store.Version < memory.PlainVersion && m.bindsPlainly() && m.policies.unsettled() != nil
}

// oldPolicies returns those that the leader has yet to restate.
func (m *Machine) oldPolicies() []memory.Namespace {
	if !m.bindsPlainly() || m.restoring() {
		return nil
	}
	return slices.Concat(m.policies.unsettled(), m.policies.Kept)
}

var errRestating = memory.Errorf(memory.Unavailable, "the control group is restating the policies of an older store version; try again")

// restate begins a command with what gives them today's form. No other call may come in between.
func (m *Machine) restate(cmd *wire.Command) {
	old := m.oldPolicies()
	if len(old) == 0 {
		return
	}
	ps, history, size := &m.policies, m.history(), 0
	for _, ns := range old {
		confirmed := slices.Contains(ps.Kept, ns)
		b, same := history.Restate(rekey.OldPolicy{Namespace: ns, Binding: ps.Ordered.BindingOf(ns), Commits: m.commitsBefore(ns), Confirmed: confirmed})
		if m.isAnswered(ns) {
			b = b.Confirmed()
		}
		if ns.Wildcard() != "" && !confirmed { // it may have been meant as a pattern
			b = b.Doubted()
		}
		if same && !confirmed {
			cmd.Upheld = append(cmd.Upheld, b)
			continue
		}
		for _, p := range slices.Concat(ps.Ordered.Active, ps.Waiting) { // setting the active one drops the one that waits
			if p.Namespace == ns {
				call := wire.Call{Verb: wire.SetPolicy, Policy: &p, Binding: &b, By: theUpgrade}
				cmd.Calls, size = append(cmd.Calls, call), size+len(wire.JSON(call))
			}
		}
		if size >= commandBytes {
			return
		}
	}
}

// commitsBefore returns how many re-keys may have been committed when an old policy was set.
// Store versions 1 and 2 did not note that, but their audit trail can show which were committed later.
func (m *Machine) commitsBefore(ns memory.Namespace) (count int) {
	if b := m.policies.Ordered.BindingOf(ns); b != nil {
		return b.Commits
	}
	if slices.Contains(m.answers().Follows, ns) {
		return 0
	}
	followedFrom := cmp.Or(m.firstStartUnder(ns), memory.LastTime)
	for _, g := range m.migrations {
		if g.Order.Phase == wire.Commit && g.StartedAt < followedFrom {
			count++
		}
	}
	if r := m.backups.Restore; r != nil {
		count -= r.LaterCommits
	}
	return count
}

// firstStartUnder returns when the first re-key began whose commit surely found the namespace's policy in place, or zero.
func (m *Machine) firstStartUnder(ns memory.Namespace) (first memory.Time) {
	var open, closedAt memory.Time // the first start since a re-key may last have been committed, and when that was
	var seq uint64
	set := false // a call has set it since it may last have been deleted
	for _, entry := range m.trail {
		if seq++; entry.Seq != seq || entry.Action == wire.RestoreBackup && entry.Outcome == "ok" { // anything may have happened here
			seq, first, open, closedAt, set = entry.Seq, 0, 0, entry.At, false
		}
		switch {
		case entry.Outcome != "ok" || entry.By == theUpgrade:
		case entry.Action == wire.CommitMigration:
			open, closedAt = 0, entry.At
		case entry.Action == wire.StartMigration && entry.At > closedAt:
			open, first = cmp.Or(open, entry.At), cmp.Or(first, entry.At)
		case entry.Action == wire.DeletePolicy || entry.Action == wire.SetPolicy && !set:
			if may, sure := concerns(&entry, ns); may {
				first, set = open, sure && entry.Action == wire.SetPolicy
			}
		}
	}
	return first
}

// concerns reports whether an entry about a policy is about a namespace's. The trail drops long arguments.
func concerns(entry *wire.AuditEntry, ns memory.Namespace) (may, sure bool) {
	var call wire.Call
	if json.Unmarshal(entry.Details, &call) != nil || call.Policy == nil {
		return len(wire.JSON(ns)) > maxDetailsBytes/2, false
	}
	return call.Policy.Namespace == ns, true
}

// uphold applies the restatements that change no cover. Store version 5 logged no Follows for a policy that it left as it was.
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

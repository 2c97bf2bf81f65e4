package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// history returns the migrations that shards have been told to make active.
func (m *Machine) history() *rekey.History {
	var renames []wire.Rename
	for _, g := range m.migrations {
		switch {
		case g.Order.Phase == wire.Commit:
			renames = append(renames, wire.Rename{Migration: g.Order.Migration, State: wire.NewNames})
		case g.Order.Phase == wire.Restore && g.Finished:
			renames = append(renames, wire.Rename{Migration: g.Order.Migration, State: wire.OldNames})
		}
	}
	history, err := rekey.NewHistory(renames)
	if err != nil {
		panic(err) // each has compiled before
	}
	return history
}

func (m *Machine) commits() (count int) {
	for _, g := range m.migrations {
		if g.Order.Phase == wire.Commit {
			count++
		}
	}
	return count
}

func (m *Machine) strict() bool { return m.floors.Store.Version >= memory.StrictVersion }

// checkReuse refuses a migration that would give a retired name a second meaning.
func (m *Machine) checkReuse(spec wire.Migration) *memory.Error {
	mapping, err := rekey.Compile(spec)
	if err != nil {
		return err
	}
	if earlier, reuses := m.history().Reuses(mapping); reuses {
		return memory.Errorf(memory.Conflict, "migration %q retired names that this one would give to other records, so an erase "+
			"or a policy by such a name could mean either; choose new names that have not been in use", earlier)
	}
	return nil
}

// checkNewReuse is checkReuse for a call that may be a repeat.
func (m *Machine) checkNewReuse(spec wire.Migration) *memory.Error {
	if at := m.find(spec.Name); at >= 0 && !m.migrations[at].leftNoTrace() {
		return nil
	}
	return m.checkReuse(spec)
}

// CheckNames refuses, before it is logged, a call that store version 2 would accept
// and could only get wrong. From version 3 on the log sees to these itself.
func (m *Machine) CheckNames(call *wire.Call) *memory.Error {
	if m.strict() || m.binary < memory.StrictVersion {
		return nil
	}
	switch {
	case call.Verb == wire.StartMigration && check(call) == nil:
		return m.checkNewReuse(*call.Migration)
	case call.Verb == wire.SetPolicy && check(call) == nil:
		ns, ps := call.Policy.Namespace, &m.policies
		known := slices.ContainsFunc(ps.Waiting, in(ns)) || slices.ContainsFunc(ps.Ordered.Active, in(ns))
		if !known && m.history().Overcovers(ns, m.commits()) {
			return memory.Errorf(memory.NeedsFloor, "below store floor %[1]d, this policy would also cover records that a migration has taken out "+
				"of the namespace; set it on narrower namespaces, or run `lethe floor raise --fleet store %[1]d`", memory.StrictVersion)
		}
	}
	return nil
}

// bind fixes what a policy's namespace means, unless that is fixed already.
func (m *Machine) bind(ns memory.Namespace) {
	if ordered := &m.policies.Ordered; m.strict() && ordered.BindingOf(ns) == nil {
		ordered.Bindings = append(slices.Clip(ordered.Bindings), wire.Binding{Namespace: ns, Commits: m.commits()})
	}
}

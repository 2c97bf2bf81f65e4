package control

import (
	"cmp"

	"encoding/json"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// From the fence of store version 3 on, the owners that a migration spells out are
// sealed before they are logged. The fence itself seals what version 2 has stored.

func (m *Machine) seals() bool { return m.floors.Store.Fence() >= memory.StrictVersion }

var errSealed = invalid("an owner is a name or a template; write {{ and }} for literal braces")

// Admit returns what the leader should log for a call, or why it logs nothing.
func (m *Machine) Admit(call *wire.Call) (*wire.Call, *memory.Error) {
	if err := cmp.Or(m.checkTemplates(call), m.checkEviction(call)); err != nil {
		return nil, err
	}
	if BearsOnNames(call.Verb) && len(m.oldPolicies()) > 0 {
		return nil, errRestating
	}
	if call.Verb == wire.SetPolicy || call.Binding != nil || call.Naming != (wire.Naming{}) {
		return m.admitPolicy(*call)
	}
	if err := m.checkAnswers(call.Backup); err != nil {
		return nil, err
	}
	if err := cmp.Or(m.checkByteRate(call.Key), checkKeysPrefix(call.Key)); err != nil {
		return nil, err
	}
	if err := cmp.Or(m.checkIncrements(call.Backup), m.checkRetention(call)); err != nil {
		return nil, err
	}
	if call.Verb == wire.RestoreBackup {
		if err := m.checkSameBackup(call.Backup); err != nil {
			return nil, err
		}
	}
	if call.Verb == wire.AdoptTarget {
		return call, m.checkAdoption()
	}
	if err := m.CheckNames(call); err != nil || call.Migration == nil || !m.seals() {
		return call, err
	}
	logged := *call
	logged.Migration, logged.HandTo = nil, nil
	if call.Verb != wire.StartMigration {
		return &logged, nil
	}
	spec := *call.Migration
	if rekey.Sealed(spec) {
		return nil, errSealed
	}
	if err := check(call); err != nil {
		return nil, err
	}
	logged.Migration = new(m.sealed(spec))
	return &logged, nil
}

// check also refuses a seal below the fence, as store version 2 does.
func (m *Machine) check(call *wire.Call) *memory.Error {
	if call.Verb == wire.StartMigration && call.Migration != nil && !m.seals() && rekey.Sealed(*call.Migration) {
		return errSealed
	}
	return check(call)
}

// sealed is for a call that may have been admitted before the fence.
func (m *Machine) sealed(spec wire.Migration) wire.Migration {
	if !m.seals() {
		return spec
	}
	return rekey.Seal(spec, m.cluster.Placer())
}

// SealPlan returns a plan, which may be nil or come from a backup of store version 2,
// as it should be logged.
func (m *Machine) SealPlan(plan *wire.RestorePlan) *wire.RestorePlan {
	if plan == nil || !m.seals() && plan.Fences.Store < memory.StrictVersion {
		return plan
	}
	sealed := *plan
	sealed.Renames, _ = rekey.SealAll(plan.Renames, plan.Places)
	return &sealed
}

// redacted returns a call for the audit trail.
func (m *Machine) redacted(call wire.Call) wire.Call {
	if call.Migration != nil && m.seals() {
		call.Migration = new(rekey.Redact(*call.Migration))
	}
	return call
}

// sealStored takes out the names that were logged before the fence.
func (m *Machine) sealStored() {
	for _, g := range m.migrations {
		if rekey.SpellsOwner(g.Order.Migration) {
			g.Order.Migration = m.sealed(g.Order.Migration)
			m.saveMigration(g)
		}
	}
	if renames, changed := rekey.SealAll(m.cluster.OwnerRenames, m.cluster.Placer()); changed {
		m.changeMap(func(next *wire.Map) { next.OwnerRenames = renames })
	}
	for i := range m.trail {
		var call wire.Call
		if entry := &m.trail[i]; json.Unmarshal(entry.Details, &call) == nil && call.Migration != nil && rekey.SpellsOwner(*call.Migration) {
			entry.Details = m.details(m.redacted(call))
			m.save(layout.ControlAudit.Key(entry.Seq), entry)
		}
	}
}

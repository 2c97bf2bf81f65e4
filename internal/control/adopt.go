package control

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// From store floor 5 the cluster learns its target's identity once, and again only on the operator's word.

func (m *Machine) knowsIdentities() bool { return m.floors.Store.Version >= memory.PlainVersion }

// checkAdoption is the leader's, before it logs the call.
func (m *Machine) checkAdoption() *memory.Error {
	if m.knowsIdentities() {
		return nil
	}
	return memory.Errorf(memory.NeedsFloor, "below store floor %d the cluster takes any copy for its target, so there is nothing to adopt", memory.PlainVersion)
}

// adopted takes a new backup in a target that has moved, since the copy may lack evidence that the
// older ones need. The one under way may have parts in the former directory.
func (m *Machine) adopted(identity wire.TargetIdentity) {
	b := &m.backups
	b.order(func(o *wire.BackupOrder) { o.Identity = identity })
	if b.Adopting && b.State == wire.TargetActive {
		if b.Order.Take = 0; len(b.Kept) < maxKept {
			m.takeBackup()
		}
	}
	b.Identified, b.Adopting, b.Silence = true, false, ""
}

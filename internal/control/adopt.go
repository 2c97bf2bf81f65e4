package control

import (
	"slices"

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

// adopted takes the operator's target for an old copy, whatever its identity. That may lack evidence
// which the older backups need, and parts of the one under way. It may hold some that were deleted since.
func (m *Machine) adopted(identity wire.TargetIdentity) {
	b := &m.backups
	b.order(func(o *wire.BackupOrder) { o.Identity = identity })
	if b.Adopting && b.State == wire.TargetActive {
		b.Order.Adoptions++
		if b.Unproven = m.mendsBackups(); b.Unproven {
			for i := range b.Kept {
				b.Kept[i].Complete = false
			}
		}
		if b.Order.Take = 0; len(b.Kept) < maxKept {
			m.takeBackup()
		}
		b.Prune = max(b.Prune, b.Kept[0].Time-1)
	}
	b.Identified, b.Adopting, b.Silence = true, false, ""
}

// proved follows the first seal after an adoption. Each shard's journal has gone on by then, so any gap shows.
func (b *backups) proved(restorable []wire.Backup) {
	if !b.Unproven {
		return
	}
	for i := range b.Kept {
		kept := &b.Kept[i]
		kept.Complete = kept.Complete || slices.ContainsFunc(restorable, func(r wire.Backup) bool { return r.Time == kept.Time })
	}
	b.Unproven = false
}

package control

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// checkIncrements keeps what is said about them out of a log that an older binary may apply.
func (m *Machine) checkIncrements(call *wire.BackupCall) *memory.Error {
	if call.NeedsIncrements() && m.floors.Store.Version < memory.Increments {
		return wire.ErrIncrementsNeedFloor
	}
	return nil
}

func (m *Machine) wantsIncrements() bool {
	b := &m.backups
	return m.floors.Store.Version >= memory.Increments && b.State == wire.TargetActive && b.Target.Lag() > 0
}

// awaitsIncrements reports whether they are wanted and off. They begin with a backup, which they then follow.
func (m *Machine) awaitsIncrements() bool {
	return m.wantsIncrements() && m.backups.Order.Increments.Backup == 0
}

// incrementsOrder is given the last backup that has begun with them, or zero.
func (m *Machine) incrementsOrder(backup memory.Time) wire.IncrementsOrder {
	if backup == 0 || !m.wantsIncrements() {
		return wire.IncrementsOrder{}
	}
	return wire.IncrementsOrder{Backup: backup, Lag: m.backups.Target.Lag()}
}

// reviseIncrements follows any change of the target.
func (m *Machine) reviseIncrements() {
	b := &m.backups
	if wanted := m.incrementsOrder(b.Order.Increments.Backup); wanted != b.Order.Increments {
		b.order(func(o *wire.BackupOrder) { o.Increments = wanted })
	}
}

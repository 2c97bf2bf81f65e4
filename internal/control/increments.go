package control

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A continuous target gets every write between its backups. Whenever some cannot reach it, one rule
// mends that: a new backup.

func (m *Machine) knowsIncrements() bool { return m.floors.Store.Version >= memory.PlainVersion }

// checkIncrements is the leader's, before it logs a call.
func (m *Machine) checkIncrements(call *wire.BackupCall) *memory.Error {
	if call == nil || m.knowsIncrements() || !call.IsContinuous() && call.Until == 0 {
		return nil
	}
	return memory.Errorf(memory.NeedsFloor, "continuous backups, and a restore until a time, need store floor %d; raise it with `lethe floor raise`", memory.PlainVersion)
}

// continuity settles whether a target that is being set is continuous. A new one is by default.
func (m *Machine) continuity(asked *bool) *bool {
	switch b := &m.backups; {
	case !m.knowsIncrements():
		return nil
	case asked != nil:
		return new(*asked)
	default:
		return new(b.State == "" || b.Target.IsContinuous())
	}
}

// NewestBackup returns the one that a restore would take, or zero.
func (m *Machine) NewestBackup() memory.Time {
	b := &m.backups
	for _, kept := range slices.Backward(b.Kept) {
		if kept.Complete && kept.Time > b.Prune && b.State == wire.TargetActive {
			return kept.Time
		}
	}
	return 0
}

// hasGap reports whether some shard's increments do not join up with that backup.
func (m *Machine) hasGap() bool {
	newest := m.NewestBackup()
	return newest != 0 && m.backups.Target.IsContinuous() &&
		slices.ContainsFunc(m.shards, func(s wire.ShardReport) bool { return s.Backup.Base == 0 || s.Backup.Base > newest })
}

// mendsGap reports whether a backup is due for that. Each in the last period doubles
// the wait, or a target that cannot keep up would be filled with them.
func (m *Machine) mendsGap() bool {
	b := &m.backups
	if !b.Target.IsContinuous() || b.Order.Increments != 0 && !m.hasGap() {
		return false
	}
	wait := time.Second
	for _, kept := range b.Kept {
		if m.time < kept.Time.Add(b.Target.Every()) {
			wait = min(2*wait, b.Target.Every())
		}
	}
	return b.Order.Increments == 0 || m.time >= b.Kept[len(b.Kept)-1].Time.Add(wait)
}

package control

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A shorter retention applies to every backup, and a longer one only to those that follow.

var errRetentionNeedsFloor = memory.Errorf(memory.NeedsFloor, "below a store floor of %d a longer retention would also prolong the backups that are there, "+
	"beyond the dates of earlier receipts and proofs; upgrade every node, and raise that floor first", memory.KeptRetentions)

// checkRetention is the leader's, before it logs a call.
func (m *Machine) checkRetention(call *wire.Call) *memory.Error {
	b := &m.backups
	if call.Verb == wire.SetTarget && call.Backup != nil && m.floors.Store.Version < memory.KeptRetentions &&
		len(b.Kept) > 0 && call.Backup.Location == b.Target.Location && call.Backup.RetentionSeconds > b.Target.RetentionSeconds {
		return errRetentionNeedsFloor
	}
	return nil
}

func (b *backups) retentionOf(backup memory.Time) time.Duration {
	return b.Retentions.Of(backup, b.Target)
}

// changeRetention comes before the target gets the next one.
func (m *Machine) changeRetention(next time.Duration) {
	b := &m.backups
	if m.floors.Store.Version < memory.KeptRetentions || len(b.Kept) == 0 {
		return
	}
	if newest := b.Kept[len(b.Kept)-1].Time; b.retentionOf(newest) == b.Target.Retention() {
		b.Retentions = append(slices.Clip(b.Retentions), wire.FormerRetention{RaisedAt: max(m.time, newest), Retention: b.Target.Retention()})
	}
	b.dropRetentions(func(f wire.FormerRetention) bool { return f.Retention >= next })
}

// dropRetentions leaves the list as it was for the tasks that have it.
func (b *backups) dropRetentions(ended func(wire.FormerRetention) bool) {
	b.Retentions = slices.DeleteFunc(slices.Clone(b.Retentions), ended)
}

// inheritRetentions takes those of a lost cluster, whose clocks may have been ahead.
func (b *backups) inheritRetentions(plan *wire.RestorePlan) {
	for _, f := range plan.Retentions {
		b.Retentions = append(b.Retentions, wire.FormerRetention{RaisedAt: min(f.RaisedAt, plan.Time), Retention: f.Retention})
	}
}

// nextBackupAt leaves the newest one time to be replaced, though it may have a retention that the schedule no longer fits.
func (b *backups) nextBackupAt() memory.Time {
	newest, every := b.Kept[len(b.Kept)-1].Time, b.Target.Every()
	if retention := b.retentionOf(newest); retention < b.Target.Retention() {
		every = min(every, retention/2)
	}
	return newest.Add(every)
}

// keeping is what shards are told.
func (b *backups) keeping() (k wire.Keeping) {
	if len(b.Kept) > 0 {
		k = wire.Keeping{Oldest: b.Kept[0].Time, Retention: b.Target.Retention()}
		_, k.Since = b.spared()
	}
	if len(b.Retentions) > 0 {
		k.Former = b.Retentions[len(b.Retentions)-1]
	}
	return k
}

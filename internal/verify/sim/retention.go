package sim

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// retaining is the retentions that the control group has shown.
type retaining struct {
	seconds  int64                         // the last
	shortest map[memory.Time]time.Duration // for as long as each backup has been listed
}

// longerRetention returns the one to set beside a new lag, or zero. It draws no dice.
func (w *world) longerRetention() int64 {
	if w.retaining.seconds == 0 || w.Workload.Seed%2 == 1 || !w.hasStoreFloor(memory.KeptRetentions) {
		return 0
	}
	return w.retaining.seconds + 6
}

// checkRetentions goes by the control group's own time, which has reached that of its newest backup.
func (w *world) checkRetentions(status *wire.Backups) {
	if status.Target == nil || len(status.Kept) == 0 {
		w.retaining = retaining{}
		return
	}
	const mayBeALeap = 45 * time.Second // which spares the backups before it
	before, shortest, newest := w.retaining.shortest, map[memory.Time]time.Duration{}, status.Kept[len(status.Kept)-1].Time
	for _, b := range status.Kept {
		shortest[b.Time] = min(status.Target.Retention(), cmp.Or(before[b.Time], status.Target.Retention()))
		if age := newest.Sub(b.Time); b.Complete && age > shortest[b.Time]+time.Second && newest.Sub(status.Kept[0].Time) < mayBeALeap {
			w.fail("backup: %s outlasts its retention of %v", b.Time, shortest[b.Time])
		}
	}
	w.retaining = retaining{status.Target.RetentionSeconds, shortest}
}

package disk

import "github.com/cockroachdb/pebble/v2"

// A scheduler is Pebble's own for compactions, without the timer on which that looks
// for waiting ones ten times a second. That timer was much of an idle node's cost.
type scheduler struct {
	*pebble.ConcurrencyLimitScheduler
}

func newScheduler() scheduler {
	return scheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// UpdateGetAllowedWithoutPermission starts the waiting compactions that now have room, as
// the end of any compaction does. Pebble calls it with its lock held.
func (s scheduler) UpdateGetAllowedWithoutPermission() {
	go func() {
		if room, grant := s.TrySchedule(); room {
			grant.Done()
		}
	}()
}

package host

import (
	"context"
	"time"
)

// An Alarm is a timer that is set again and again. Where it can be, it is the kernel's.
// One of Go's wakes the scheduler's monitor thread at its time, even if it has been put
// off since, and until then adds a timeout to each of the process's waits.
type Alarm interface {
	// Set replaces the time at which it goes off. It does nothing once Run has ended.
	Set(after time.Duration)
	// Run calls ring at once, and whenever the alarm goes off, until ctx ends.
	Run(ctx context.Context, ring func())
}

// NewAlarm returns an Alarm that is not set. Run must follow.
func NewAlarm() Alarm {
	if alarm, ok := newKernelAlarm(); ok {
		return alarm
	}
	return newGoAlarm()
}

type goAlarm struct{ timer *time.Timer }

func newGoAlarm() Alarm {
	timer := time.NewTimer(0)
	timer.Stop()
	return goAlarm{timer}
}

func (a goAlarm) Set(after time.Duration) { a.timer.Reset(after) }

func (a goAlarm) Run(ctx context.Context, ring func()) {
	for {
		ring()
		select {
		case <-a.timer.C:
		case <-ctx.Done():
			return
		}
	}
}

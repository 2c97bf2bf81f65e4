package host

import (
	"context"
	"time"
)

// An Alarm is a timer that is set again and again.
type Alarm struct{ timer *time.Timer }

// NewAlarm returns an Alarm that is not set. Run must follow.
func NewAlarm() (*Alarm, error) { return &Alarm{time.NewTimer(0)}, nil }

// Set replaces the time at which it goes off.
func (a *Alarm) Set(after time.Duration) { a.timer.Reset(after) }

// Run calls ring at once, and whenever the alarm goes off, until ctx ends.
func (a *Alarm) Run(ctx context.Context, ring func()) {
	for {
		ring()
		select {
		case <-a.timer.C:
		case <-ctx.Done():
			return
		}
	}
}

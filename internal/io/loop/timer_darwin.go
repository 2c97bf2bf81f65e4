package loop

import "time"

// An Alarm wakes a task.
type Alarm struct{ timer *time.Timer }

// NewAlarm returns an Alarm that is not set.
func (t *Task) NewAlarm() (*Alarm, error) { return &Alarm{stoppedTimer(t.Wake)}, nil }

// Set replaces the time at which it goes off.
func (a *Alarm) Set(after time.Duration) { a.timer.Reset(after) }

// Close follows the last Set.
func (a *Alarm) Close() { a.timer.Stop() }

type watchdog struct{ timer *time.Timer }

func newWatchdog(expired func() bool) (*watchdog, error) {
	return &watchdog{stoppedTimer(func() { expired() })}, nil
}

func (w *watchdog) set(after time.Duration) { w.timer.Reset(after) }
func (w *watchdog) stop()                   { w.timer.Stop() }

func stoppedTimer(expired func()) *time.Timer {
	timer := time.AfterFunc(time.Hour, expired)
	timer.Stop()
	return timer
}

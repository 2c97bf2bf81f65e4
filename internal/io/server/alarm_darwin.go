package server

import "time"

type alarm struct{ timer *time.Timer }

func newAlarm(ring func()) (*alarm, error) { return &alarm{time.AfterFunc(0, ring)}, nil }

func (a *alarm) set(after time.Duration) { a.timer.Reset(after) }
func (a *alarm) stop()                   { a.timer.Stop() }

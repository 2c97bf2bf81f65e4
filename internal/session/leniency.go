package session

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A delay that keeps a window near its least for pinnedFor is not of this process's making. It may be a longer route,
// where to hold reads back gains nothing. So until the next late reply, they may take up to lenientTarget in all.
const (
	pinnedFor     = 2 * time.Second
	lenientTarget = wire.MaxValidity * 2 / 3
)

// A leniency is a window's part in that.
type leniency struct {
	pinnedAt time.Duration
	granted  atomic.Bool // the rest needs the window's lock
}

func (l *leniency) revoke(now time.Duration) {
	l.pinnedAt = now
	l.granted.Store(false)
}

// note takes in the window at a reply.
func (l *leniency) note(window, least float64, now time.Duration) {
	if window >= 2*least {
		l.pinnedAt = now
	} else if now-l.pinnedAt > pinnedFor {
		l.granted.Store(true)
	}
}

// target returns the delay, beyond the quickest reply's, that the window aims at.
func (l *leniency) target(usual, quickest time.Duration) time.Duration {
	if l.granted.Load() {
		return max(lenientTarget-quickest, usual)
	}
	return usual
}

package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// A write, and the wake-ups that it causes at both ends, costs as much as a dozen
// calls. So frames gather, for longer the more calls are under way. A caller that
// has few is never held up, and one that has many still gets 50,000 a second
// through however it paces them.
const (
	manyCalls     = 32
	lingerPerCall = 20 * time.Microsecond
	maxLinger     = 1500 * time.Microsecond
)

// A gatherer has all of a Pool's connections write at the same moment, so that
// their replies come back together too.
type gatherer struct {
	calls atomic.Int64 // under way

	mu      sync.Mutex
	timer   *time.Timer
	waiting []*outbox
}

func newGatherer() *gatherer {
	g := new(gatherer)
	g.timer = time.AfterFunc(time.Hour, g.release)
	g.timer.Stop()
	return g
}

// schedule has an outbox flushed, which has just got its first frame.
func (g *gatherer) schedule(o *outbox) {
	calls := g.calls.Load()
	if calls < manyCalls {
		o.flushSoon()
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiting = append(g.waiting, o); len(g.waiting) == 1 {
		g.timer.Reset(min(time.Duration(calls)*lingerPerCall, maxLinger))
	}
}

func (g *gatherer) release() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, o := range g.waiting {
		o.wakeWriter(true)
	}
	clear(g.waiting)
	g.waiting = g.waiting[:0]
}

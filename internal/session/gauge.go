package session

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A gauge refuses new calls to a node that has a standing queue. Left to grow, that
// queue would make every reply lapse on its way, and nothing would be served. The
// node cannot do this alone, since refusing a short read costs it nearly as much
// as serving it.
//
// A queue stands when no call is quick, and one that was sent after that showed
// fares no better. The backlog of a burst, a stall or a failover shrinks instead.
// The gauge then admits as many calls as the node gets through in half the delay
// that is tolerated, and tries more whenever one is quick again.
type gauge struct {
	tolerance
	under   atomic.Int64 // calls admitted that have not ended
	limit   atomic.Int64
	limitTo atomic.Int64 // when the limit ends, unless it is renewed
	refused atomic.Bool  // since the last review

	mu         sync.Mutex
	base       time.Duration // what a call takes with no queue
	slowSince  time.Duration // when a slow call ended, with no quick one since; or never
	slowTook   time.Duration // what that call took
	reviewedAt time.Duration
	served     int64 // since then
}

// A tolerance is the delay that a kind of call may stand in, and how many such
// calls are admitted whatever it is.
type tolerance struct {
	delay time.Duration
	calls int64
}

var (
	readTolerance  = tolerance{50 * time.Millisecond, 16}
	writeTolerance = tolerance{250 * time.Millisecond, 64}
)

const (
	reviewEvery = 100 * time.Millisecond
	limitLife   = time.Second
)

var errQueueStands = memory.Errorf(memory.Overloaded, "a node gets more calls than it keeps up with; slow down and try again")

// gauges holds a *gaugePair for each address.
type gauges struct{ sync.Map }

type gaugePair struct{ reads, writes gauge }

// admit returns the gauge that must release the call, or nil if it is refused.
// Writes are refused whenever reads are, or they would crowd those out.
func (gs *gauges) admit(address string, writes bool, now time.Duration) *gauge {
	found, ok := gs.Load(address)
	if !ok {
		found, _ = gs.LoadOrStore(address, &gaugePair{
			gauge{tolerance: readTolerance, base: never, slowSince: never},
			gauge{tolerance: writeTolerance, base: never, slowSince: never},
		})
	}
	pair := found.(*gaugePair)
	if pair.reads.full(now) || writes && pair.writes.full(now) {
		return nil
	}
	g := &pair.reads
	if writes {
		g = &pair.writes
	}
	g.under.Add(1)
	return g
}

// light picks the requests that are slow only when they queue. The node bounds the others.
func light(ops []wire.Op) bool {
	const most = 100
	weight := 0
	for i := range ops {
		op := &ops[i]
		if weight += max(op.Limit, 10); weight > most || scans(*op) || op.Kind.Erases() {
			return false
		}
	}
	return true
}

func (g *gauge) full(now time.Duration) bool {
	full := now < time.Duration(g.limitTo.Load()) && g.under.Load() >= g.limit.Load()
	if full && !g.refused.Load() {
		g.refused.Store(true)
	}
	return full
}

// release ends a call that was admitted.
func (g *gauge) release() { g.under.Add(-1) }

// observe takes in a call that was served.
func (g *gauge) observe(sent, now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	took := now - sent
	stands := false
	switch g.base = min(g.base, took); {
	case took-g.base < g.delay:
		g.slowSince = never
	case g.slowSince == never || took < g.slowTook*7/8:
		g.slowSince, g.slowTook = now, took
	default:
		stands = sent > g.slowSince
	}
	g.served++
	period, limited := now-g.reviewedAt, now < time.Duration(g.limitTo.Load())
	if period < reviewEvery && (limited || !stands || period < reviewEvery/4) {
		return
	}

	switch limit, refused := g.limit.Load(), g.refused.Swap(false); {
	case stands, refused && g.slowSince != never:
		if stands && g.under.Load() <= g.calls {
			g.base += (took - g.base) / 4 // the delay is not of this process's making
		}
		g.hold(max(g.served*int64(g.base+g.delay/2)/int64(period), g.calls), now)
	case refused:
		g.hold(limit+limit/4, now)
	}
	g.reviewedAt, g.served = now, 0
}

func (g *gauge) hold(limit int64, now time.Duration) {
	g.limit.Store(limit)
	g.limitTo.Store(int64(now + limitLife))
}

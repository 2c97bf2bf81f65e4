package session

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/memory"
)

// A gauge refuses new calls to a node that has a standing queue. Left to grow, that
// queue would make every reply lapse on its way, and nothing would be served. The
// node cannot do this alone, since refusing a short read costs it nearly as much
// as serving it.
//
// A queue stands when no call is quick, and one that was sent after that showed
// fares no better. The backlog of a burst, a stall or a failover shrinks instead.
// The gauge then admits as many calls as the node gets through in the delay
// that is tolerated, and tries more whenever one is quick again. One owner gets a
// quarter of them at most, so a noisy one is refused alone.
type gauge struct {
	tolerance
	under   atomic.Int64 // calls admitted that have not ended
	limit   atomic.Int64
	limitTo atomic.Int64 // when the limit ends, unless it is renewed
	refused atomic.Bool  // since the last review
	// byOwner counts the calls that were admitted under a limit. Owners share slots.
	byOwner  [256]atomic.Int32
	noisiest atomic.Pointer[atomic.Int32] // the slot that was last found full

	mu             sync.Mutex
	base           time.Duration // what a call takes with no queue
	slowSince      time.Duration // when a slow call ended, with no quick one since; or never
	slowTook       time.Duration // what that call took
	reviewedAt     time.Duration
	served         int64   // since then
	rate, bestRate float64 // a second: smoothed, and the highest of late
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
	// A limit begins only at one of these. Below them a queue does little harm, and
	// may well be the work of a re-key or a rebuild.
	alarmingDelays = 3
	alarmingCalls  = 1024

	mostDelays    = 6
	rateSmoothing = 250 * time.Millisecond
	rateMemory    = 5 * time.Second
)

func (g *gauge) limited(now time.Duration) bool { return now < time.Duration(g.limitTo.Load()) }

func (g *gauge) slotOf(place memory.Hash) *atomic.Int32 { return &g.byOwner[place[len(place)-1]] }

func (g *gauge) full(place memory.Hash, now time.Duration) bool {
	if !g.limited(now) {
		return false
	}
	limit := g.limit.Load()
	share := max(limit/4, g.calls)
	full := int64(g.slotOf(place).Load()) >= share
	if full {
		g.noisiest.Store(g.slotOf(place))
	} else if noisiest := g.noisiest.Load(); noisiest != nil {
		limit += max(int64(noisiest.Load())-share, 0) // others do not pay for its excess
	}
	full = full || g.under.Load() >= limit
	if full && !g.refused.Load() {
		g.refused.Store(true)
	}
	return full
}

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
		stands = sent > g.slowSince && (took-g.base >= alarmingDelays*g.delay || g.under.Load() >= alarmingCalls)
	}
	g.served++
	period, limited := now-g.reviewedAt, g.limited(now)
	if period < reviewEvery && (limited || !stands || period < reviewEvery/4) {
		return
	}

	g.rate += (float64(g.served) - g.rate*period.Seconds()) / max(period, rateSmoothing).Seconds()
	g.bestRate = max(g.rate, g.bestRate*float64(rateMemory)/float64(rateMemory+period))
	switch limit, refused := g.limit.Load(), g.refused.Swap(false); {
	case stands, refused && g.slowSince != never:
		window := g.base + g.delay
		if g.rate < g.bestRate*0.85 {
			// The limit costs throughput. So the delay is not a queue that it can shorten,
			// but the link's or this busy process's own, and it may have come to stay.
			window, g.base = min(max(took, window), g.base+mostDelays*g.delay), g.base+(took-g.base)/4
		}
		g.hold(max(int64(g.bestRate*window.Seconds()), g.calls), now)
	case refused:
		g.hold(limit+limit/4, now)
	}
	g.reviewedAt, g.served = now, 0
}

func (g *gauge) hold(limit int64, now time.Duration) {
	g.limit.Store(limit)
	g.limitTo.Store(int64(now + limitLife))
}

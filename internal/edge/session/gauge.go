package session

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A gauge sets how many calls of one class this process may have under way at one
// node. Left to grow, the node's queue would make every reply lapse on its way. The
// node cannot prevent that, since refusing a short read costs it nearly as much as
// serving it, and the queue may as well stand in this process.
//
// Every client of a node sees the same delay, and the delay alone sets a client's
// allowance. So the queue settles where the allowances add up to it, however many
// clients there are, and those that send the most are refused first.
type gauge struct {
	tolerance
	under   atomic.Int64 // calls admitted that have not ended
	limit   atomic.Int64
	limitTo atomic.Int64 // when the limit ends, unless it is renewed
	refused atomic.Bool  // since it was last renewed

	mu          sync.Mutex
	heard, took time.Duration // of the latest call that was served
	base        time.Duration // what a call takes with no queue
	backlog     backlog
	delay       time.Duration // beyond the base, smoothed
	ahead       float64       // calls under way when one was sent, smoothed alike
	throughput  throughput
	slowFor     time.Duration // how long the delay has been more than is tolerated
}

// A tolerance belongs to a class of calls.
type tolerance struct {
	// At this delay a client is allowed manyCalls, and at twice that a sixteenth of them.
	tolerated time.Duration
	// So many are admitted until it has been passed for a longSpell. A cluster that
	// copes has its slow moments too.
	few int64
	// Large writes are answered in clumps, seconds apart in a flood, and by the second
	// clump the rest have timed out. So each is taken at face value, with no base.
	clumped bool
}

var tolerances = [...]tolerance{
	smallRead:  {75 * time.Millisecond, 16, false},
	smallWrite: {375 * time.Millisecond, 64, false},
	largeWrite: {time.Second, 64, true},
}

const (
	manyCalls = 1024
	steepness = 4

	longSpell   = 2 * time.Second
	longestBase = 4 // tolerated delays, unless the link was always slower
	limitLife   = time.Second
	smoothing   = 100 * time.Millisecond
)

func (g *gauge) allowance() float64 {
	return manyCalls * math.Pow(float64(g.tolerated)/float64(max(g.delay, g.tolerated/4)), steepness)
}

func (g *gauge) limited(now time.Duration) bool { return now < time.Duration(g.limitTo.Load()) }

// observe takes in a call that was served, and was one of so many when it was sent.
// If a queue stands, it returns how long a call that is sent now is likely to take.
func (g *gauge) observe(ahead int64, sent, now time.Duration) (likely time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	gap := max(now-g.heard, 0)
	g.heard, g.took = g.heard+gap, now-sent
	if g.base = min(g.base, g.took); g.clumped {
		g.base = 0
	}
	delay, under := g.took-g.base, g.under.Load()
	stalled := min(gap, delay) > max(2*g.delay, g.tolerated)
	weight := min(float64(gap)/float64(smoothing), 1)
	switch stood := g.backlog.standing; {
	case max(delay, g.delay) < g.tolerated/4:
		g.backlog = backlog{}
	case g.clumped:
		g.backlog.standing = true
	case !g.backlog.stands(slowCall{sent, delay, ahead, under, stalled}, g.tolerated*2/3, now):
		return 0
	case !stood:
		weight = 1
	}

	g.delay += time.Duration(weight * float64(delay-g.delay))
	g.ahead = max(g.ahead+weight*(float64(ahead)-g.ahead), 1)
	if g.slowFor += min(gap, limitLife); g.delay < g.tolerated {
		g.slowFor = 0
	}
	if g.throughput.note(gap); !g.backlog.standing {
		return 0
	}
	g.setLimit(now)
	return g.base + time.Duration(float64(g.delay)*float64(under)/g.ahead)
}

func (g *gauge) setLimit(now time.Duration) {
	if !g.limited(now) {
		g.throughput.best = g.throughput.rate
	} else if g.throughput.halved() && !g.clumped && g.base < longestBase*g.tolerated {
		// A limit costs nothing while a queue stands. So this delay is the link's.
		g.base, g.delay, g.throughput.best = min(g.base+g.delay, longestBase*g.tolerated), 0, 0
	}
	allowed := g.allowance()
	// Short of these a queue does little harm, and may be callers catching up after a failover.
	under := g.under.Load()
	harmful := g.delay >= 2*g.tolerated || under >= manyCalls || g.clumped
	if g.refused.Swap(false) || harmful && float64(under) > allowed {
		g.limitTo.Store(int64(now + limitLife + g.delay))
	}
	// The allowance itself would overshoot. This is the number of calls that, at the
	// present rate, would make the very delay at which that number is allowed.
	limit := g.ahead * math.Pow(allowed/g.ahead, 1.0/(steepness+1))
	least := g.few
	if g.slowFor > longSpell {
		least = 1
	}
	g.limit.Store(max(int64(math.Round(limit)), least))
}

// working reports whether the node is still serving calls, so that one which is overdue
// by so much most likely just waits its turn.
func (g *gauge) working(overdue, now time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return (g.limited(now) || now-g.heard < max(patience, g.tolerated/2)) && overdue < 2*max(g.took, g.delay)
}

// throughput is in calls served a second: of late, and at best under the present limit.
type throughput struct{ rate, best float64 }

func (t *throughput) note(gap time.Duration) {
	const memory = 30 // seconds
	t.rate = (t.rate + 1) / (1 + gap.Seconds())
	t.best = max(t.rate, t.best/(1+gap.Seconds()/memory))
}

func (t *throughput) halved() bool {
	const telling = 50 // a lower rate halves by chance
	return t.best > telling && t.rate < t.best/2
}

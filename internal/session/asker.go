package session

import (
	"sync/atomic"
	"time"
)

// While a shard answers nothing, calls pile up. If each went on asking its replicas, a failover at the
// peak would bring them many times their usual calls, and they might not get to elect a leader.
// So a call makes one round of attempts, and then one call asks for all. An answer wakes the rest.
const (
	// A shard that has answered within atWorkFor may be asked by any call.
	atWorkFor = 50 * time.Millisecond
	// The asker may be refused for reasons of its own. So a call leaves it to that one
	// for only as long as it has waited already, or for leastDeferral, unless the shard has no leader.
	leastDeferral = time.Second
	// With so many stranded calls it waits twice as long, since any of their rounds finds out for all.
	manyStranded = 256
)

// asking is a shard's part in that.
type asking struct {
	asker    atomic.Pointer[Call]
	awaited  atomic.Bool
	answered lately
}

// A deferral is a Call's.
type deferral struct {
	to           *asking
	rested       bool // only time has prompted the next attempt
	waits        bool
	since, until time.Duration
}

// mayAsk has the call wait unless it reports true.
func (c *Call) mayAsk(g *group) bool {
	d, leaderless := &c.deferral, c.lacksLeader(g)
	if !leaderless && (!d.rested || !c.mayDefer(g)) {
		d.waits = false
		return true
	}
	if d.to != &g.pulse.asking {
		c.stopAsking()
		d.to, d.waits = &g.pulse.asking, false
	}
	if !d.waits {
		d.since = c.now
	}
	if !d.waits || leaderless {
		d.until = c.now + c.deferralLasts()
	}
	if leaderless {
		c.awaitLeader()
	}
	quiet := func() bool { return d.to.answered.ago(d.since) > atWorkFor }
	asks := func() bool { return d.to.asker.CompareAndSwap(nil, c) || d.to.asker.Load() == c }
	if d.waits = c.now < d.until && quiet() && (!asks() || leaderless && c.isHeld()); d.waits {
		d.to.awaited.Store(true)
		d.waits = quiet() // an answer may just have missed that
	}
	if d.rested = d.waits; d.waits {
		c.seat.leave()
		c.intake.leave()
		c.tried, c.next, c.waiting = c.tried[:0], c.nextLook(), true
	}
	return !d.waits
}

func (c *Call) deferralLasts() time.Duration {
	if c.session.stranded.Load() > manyStranded {
		return max(2*c.spent, leastDeferral)
	}
	return max(c.spent, leastDeferral)
}

func (c *Call) mayDefer(g *group) bool {
	return g.pulse != nil && (c.demand.kind == shortRead || c.demand.kind == write)
}

func (c *Call) stopAsking() {
	if shard := c.deferral.to; shard != nil {
		shard.asker.CompareAndSwap(c, nil)
	}
}

// noteAnswer is for a reply that has results, or ends its call.
func (c *Call) noteAnswer(g *group) {
	p, s := g.pulse, c.session
	if p == nil {
		return
	}
	if p.vacancy.fill(); p.answered.note(c.now) && p.awaited.Swap(false) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.news.Add(1)
		s.wakeIf(func(c *Call) bool { return c.parked && c.deferral.to == &p.asking })
	}
}

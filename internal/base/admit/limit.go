package admit

import (
	"math"
	"time"
)

// The limit moves once in each span, by the least wait in it: a burst leaves some waits
// short, and a queue that stands leaves none.
const (
	steeringSpan = 50 * time.Millisecond
	steepestFall = 0.5
	steepestRise = 1.4

	farPastTarget = 8
)

type steering struct {
	began, least time.Duration
}

// Observe takes in how long some work queued behind the gate, and moves the limit so that
// this comes to the Target. It must not be given time that more work would not lengthen.
func (g *Gate) Observe(queued time.Duration) {
	calm := queued <= g.config.Target && g.limit.Load() >= g.config.Limit
	if calm && !g.steered.Load() {
		return
	}
	g.mu.Lock()
	defer g.unlock()
	s := &g.steering
	underWay := g.steered.Swap(!calm)
	if calm {
		return
	}
	now := g.config.Now()
	if !underWay {
		s.began, s.least = now, queued
	}
	if s.least = min(s.least, queued); now-s.began < steeringSpan {
		return
	}
	limit, factor := g.limit.Load(), float64(g.config.Target)/float64(max(s.least, 1))
	if s.began, s.least = now, math.MaxInt64; factor < 1 {
		limit = min(limit, 2*g.Held()) // one far above what is held would take long to bite
	} else {
		limit++
	}
	limit = int64(float64(limit) * min(max(math.Sqrt(factor), steepestFall), steepestRise))
	least := g.config.Least
	if g.config.OneOfMany {
		short := min(farPastTarget*factor, 1)
		least = min(int64(float64(least)*short*short), g.limit.Load())
	}
	g.setLimit(min(max(limit, least, 1), g.ceiling))
}

// SetCeiling lowers the limit to so much, and keeps Observe from raising it further.
func (g *Gate) SetCeiling(ceiling int64) {
	g.mu.Lock()
	defer g.unlock()
	g.ceiling = min(ceiling, g.config.Limit)
	g.setLimit(min(g.limit.Load(), g.ceiling))
}

// SetLimit is for a gate that is not steered by Observe. At zero nothing enters.
func (g *Gate) SetLimit(limit int64) {
	g.mu.Lock()
	defer g.unlock()
	g.setLimit(limit)
}

// Limit returns the most that tickets may hold at present.
func (g *Gate) Limit() int64 { return g.limit.Load() }

// setLimit leaves a party that is at its share to find its new one when it next gives something back.
func (g *Gate) setLimit(limit int64) {
	if g.limit.Store(limit); g.Crowded() {
		g.review(&g.classes[Bulk])
		g.dispatch(g.config.Now())
	}
}

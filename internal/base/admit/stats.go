package admit

import (
	"slices"
	"time"
)

// WaitBounds are the upper bounds of ClassStats.Waits.
var WaitBounds = [...]time.Duration{
	time.Millisecond, 5 * time.Millisecond, 25 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond, 2500 * time.Millisecond,
}

// Stats describe a Gate, for metrics.
type Stats struct {
	Limit, Held int64
	Classes     [Classes]ClassStats
}

// ClassStats count the work that could not enter at once.
type ClassStats struct {
	Waiting int // at present

	Waited             uint64 // waits that have ended
	Refused, Abandoned uint64 // work that got no ticket
	WaitTime           time.Duration
	Waits              [len(WaitBounds) + 1]uint64 // by length; the last has no bound
}

func (s *ClassStats) noteWait(took time.Duration) {
	bucket, _ := slices.BinarySearch(WaitBounds[:], took)
	s.Waits[bucket]++
	s.Waited++
	s.WaitTime += took
}

// Stats returns the gate's state, and its counts since it was made.
func (g *Gate) Stats() Stats {
	g.mu.Lock()
	defer g.mu.Unlock()
	stats := Stats{g.Limit(), g.Held(), g.stats}
	for class := range Classes {
		stats.Classes[class].Waiting = g.classes[class].waiting
	}
	return stats
}

// Add counts another gate in.
func (s *Stats) Add(other Stats) {
	s.Limit, s.Held = s.Limit+other.Limit, s.Held+other.Held
	for class, o := range other.Classes {
		c := &s.Classes[class]
		c.Waiting, c.Waited, c.WaitTime = c.Waiting+o.Waiting, c.Waited+o.Waited, c.WaitTime+o.WaitTime
		c.Refused, c.Abandoned = c.Refused+o.Refused, c.Abandoned+o.Abandoned
		for i, count := range o.Waits {
			c.Waits[i] += count
		}
	}
}

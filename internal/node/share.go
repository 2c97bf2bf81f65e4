package node

import (
	"cmp"
	"time"
)

// Background work gives way by resting after each batch, for longer the longer the batch took
// to commit. But on a saturated cluster that time is mostly queueing behind others, and the
// work would all but stop. So it rests less there, and makes its batches larger, until its own
// work is one part in leastShare of the time.
const (
	leastShare = 8
	// A rest this short is always taken, and a batch that commits this soon never grows.
	shortWait = 20 * time.Millisecond
	maxRest   = time.Second
	maxGrowth = 8
)

// A share is what the last batches of some background work have shown.
type share struct {
	took     time.Duration // the last, from its start until it applied
	perRow   time.Duration // its own work
	fairRows int           // a batch of so many would have had its share
}

// restAfter takes note of a batch, whose result is nil if it was given up. The rest is at
// most so many times what the batch took.
func (s *share) restAfter(result *applied, took time.Duration, times int) time.Duration {
	rest := min(time.Duration(times)*took, maxRest)
	steady := min(took, s.took) // one slow sync is no saturation
	*s = share{took: took, perRow: s.perRow}
	if result == nil || result.Rows == 0 {
		return rest
	}
	cost := max(result.took/time.Duration(result.Rows), time.Microsecond)
	// A thread that waits for a core seems slow too, so the estimate at most doubles.
	s.perRow = min(cost, 2*cmp.Or(s.perRow, cost))
	if steady > shortWait {
		s.fairRows = int(steady / (leastShare * s.perRow))
	}
	return min(rest, max(time.Duration(leastShare*result.Rows)*s.perRow-took, shortWait))
}

// batch returns the number of rows for the next batch.
func (s *share) batch(usual int) int { return min(max(s.fairRows, usual), maxGrowth*usual) }

package session

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A short call that has gone unserved for long waits for its shard, and not in a node's queue. So it
// gives its place at the node back, and is counted among the stranded. Those have a bound of their own,
// which only calls to a shard that has stopped can meet.
const (
	strandedAfter = time.Second
	// stoppedAfter follows the first stranding. By then a failover would have ended.
	stoppedAfter = time.Second
	maxStranded  = 2048
)

var errShardStopped = memory.Errorf(memory.Unavailable,
	"the owner's shard has served nothing for seconds, and too many calls wait for it; check that a majority of its nodes are up, and try again")

// A strand is one shard's stranded calls.
type strand struct {
	calls atomic.Int64
	since atomic.Int64 // zero unless the shard has served nothing since one was stranded
}

// strandIfOld takes the group that the call is about to try again.
func (c *Call) strandIfOld(g *group) {
	if c.class == ungauged || c.attempts == 0 || c.now-c.started < strandedAfter || g.strand == nil {
		return
	}
	if c.strand != g.strand {
		c.leaveQueues()
		c.strand = g.strand
		c.strand.calls.Add(1)
		c.session.stranded.Add(1)
	}
	c.strand.since.CompareAndSwap(0, int64(c.now))
}

// leaveQueues gives back whatever place the call holds.
func (c *Call) leaveQueues() {
	if c.ticket.release(); c.strand == nil {
		return
	}
	if c.session.stranded.Add(-1); c.strand.calls.Add(-1) == 0 {
		c.strand.since.Store(0) // nobody is left to find out that the shard is back
	}
	c.strand = nil
}

// hasNoRoomFor reports whether a new call to the group must be refused.
func (s *Session) hasNoRoomFor(g *group, now time.Duration) bool {
	if s.stranded.Load() < maxStranded || g.strand == nil {
		return false
	}
	since := time.Duration(g.strand.since.Load())
	return since != 0 && now-since > stoppedAfter
}

func (s *strand) noteServed() {
	if s != nil && s.since.Load() != 0 {
		s.since.Store(0)
	}
}

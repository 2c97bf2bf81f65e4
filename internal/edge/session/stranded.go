package session

import (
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

// strandIfOld takes the group that the call is about to try again.
func (c *Call) strandIfOld(g *group) {
	if c.class == ungauged || c.attempts == 0 || c.now-c.started < strandedAfter {
		return
	}
	g.strandedSince.CompareAndSwap(0, int64(c.now))
	if !c.stranded {
		c.ticket.release()
		c.stranded = true
		c.session.stranded.Add(1)
	}
}

// hasNoRoomFor reports whether a new call to the group must be refused.
func (s *Session) hasNoRoomFor(g *group, now time.Duration) bool {
	since := time.Duration(g.strandedSince.Load())
	return since != 0 && now-since > stoppedAfter && s.stranded.Load() >= maxStranded
}

func (g *group) noteServed() {
	if g.strandedSince.Load() != 0 {
		g.strandedSince.Store(0)
	}
}

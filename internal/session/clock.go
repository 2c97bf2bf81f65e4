package session

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A clusterClock carries the nodes' agreed present forward on Host.Elapsed. This
// machine's own wall clock may be anything, and is never read.
type clusterClock struct {
	origin atomic.Int64 // the cluster's time when Elapsed was zero
}

func (k *clusterClock) at(elapsed time.Duration) memory.Time {
	return memory.Time(k.origin.Load()).Add(elapsed)
}

// observe takes in a time that a node read between a send and its reply. The
// estimate moves only as far as that proves it wrong, so a slow reply, which
// proves little, does no harm.
func (k *clusterClock) observe(now memory.Time, sent, received time.Duration) {
	if now == 0 {
		return
	}
	origin := memory.Time(k.origin.Load())
	if better := min(max(origin, now.Add(-received)), now.Add(-sent)); better != origin {
		k.origin.Store(int64(better))
	}
}

// Now returns the cluster's present. It means nothing until a node has answered.
func (s *Session) Now() memory.Time { return s.clock.at(s.host.Elapsed()) }

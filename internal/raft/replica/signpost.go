package replica

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A signpost lets a follower send callers on without its node's loop, which they would keep from the
// very election that they wait for. It is only a hint, so its parts need not change together.
type signpost struct {
	leads atomic.Bool
	to    atomic.Uint64
	until atomic.Int64
}

// Follows reports true unless the replica may lead, with the leader if it knows one. It is safe for concurrent use.
func (r *Replica) Follows(now time.Duration) (leader wire.NodeID, follows bool) {
	if now < time.Duration(r.signpost.until.Load()) {
		leader = wire.NodeID(r.signpost.to.Load())
	}
	return leader, !r.signpost.leads.Load()
}

func (r *Replica) turnSignpost() {
	r.signpost.to.Store(uint64(r.election.promisedTo))
	r.signpost.until.Store(int64(r.election.promisedUntil))
	r.signpost.leads.Store(r.leader != nil)
}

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

// Follows reports true unless the replica may lead, with the leader if it knows one, and
// for how long it will help to elect no other. It is safe for concurrent use.
func (r *Replica) Follows(now time.Duration) (leader wire.NodeID, promised time.Duration, follows bool) {
	if promised = max(time.Duration(r.signpost.until.Load())-now, 0); promised > 0 {
		leader = wire.NodeID(r.signpost.to.Load())
	}
	return leader, promised, !r.signpost.leads.Load()
}

func (r *Replica) turnSignpost() {
	r.signpost.to.Store(uint64(r.election.promisedTo))
	r.signpost.until.Store(int64(r.election.promisedUntil))
	r.signpost.leads.Store(r.leader != nil)
}

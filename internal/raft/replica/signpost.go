package replica

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A signpost lets a follower send callers on without its node's loop, which they would keep from the
// very election that they wait for. It is only a hint, so its parts need not change together.
type signpost struct {
	leads        atomic.Bool
	to           atomic.Uint64
	until        atomic.Int64
	suspectsFrom atomic.Int64 // zero unless it has promised to a leader
}

// ElectionTakes is how long after its promise a follower still expects a winner at any moment.
const ElectionTakes = 2 * campaignRetry

// A Sign is what a follower tells a caller.
type Sign struct {
	Leader   wire.NodeID   // or zero
	Promised time.Duration // for how long it will help to elect no other
	// ElectsUntil is zero unless the leader seems gone. Until then, a call had better wait for the next.
	ElectsUntil time.Duration
}

// Follows reports true unless the replica may lead. It is safe for concurrent use.
func (r *Replica) Follows(now time.Duration) (sign Sign, follows bool) {
	if r.signpost.leads.Load() {
		return Sign{}, false
	}
	until, suspectsFrom := r.promisedUntil()
	if now < until {
		sign.Leader, sign.Promised = wire.NodeID(r.signpost.to.Load()), until-now
	}
	if suspectsFrom != 0 && now >= suspectsFrom {
		sign.ElectsUntil = until + ElectionTakes
	}
	return sign, true
}

func (r *Replica) turnSignpost() {
	e := &r.election
	suspectsFrom := e.suspectsFrom
	if e.promisedTo == 0 {
		suspectsFrom = 0
	}
	r.signpost.to.Store(uint64(e.promisedTo))
	r.signpost.until.Store(int64(e.promisedUntil))
	r.signpost.suspectsFrom.Store(int64(suspectsFrom))
	r.signpost.leads.Store(r.leader != nil)
}

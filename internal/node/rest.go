package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// An idle node's cost is its wake-ups, so it has as few as will do.
const (
	// restAfter is how long its shards must have had no request and no entry.
	restAfter = 2 * time.Second
	// A resting leader asks for a longer bound, so that it keeps its lease. A calm tick may stretch the gap.
	restingBeatEvery  = 3 * replica.BeatEvery
	longestRestingGap = restingBeatEvery - replica.BeatEvery + calmTickEvery
	// A heartbeat without claims only samples a clock.
	clockBeatEvery = 5 * replica.BeatEvery
	// While nothing else is due, heartbeats, check-ins and lease time share one tick and one mail.
	calmTickEvery = wire.TickPeriod
)

type rest struct {
	work      uint64 // a sum that changes with every request and entry
	applied   uint64 // how often a shard has been seen to have applied entries
	stirredAt time.Duration
	resting   bool
}

func (n *Node) noteRest(now time.Duration) {
	r := &n.rest
	work := n.keeper.Served() + r.applied
	if work != r.work {
		r.work, r.stirredAt = work, now
	}
	r.resting = now-r.stirredAt >= restAfter
}

// calmUntil reports whether the node can do without a tick before a given time.
func (n *Node) calmUntil(at time.Duration) bool {
	return n.rest.resting && n.checkIn.leader != 0 && n.clock.Present(at) != 0 &&
		!slices.ContainsFunc(n.peers.neighbours, func(id wire.NodeID) bool { return n.peer(id).beatPending }) &&
		n.sleep.sleepers.CalmUntil(at) &&
		!slices.ContainsFunc(n.sleep.awake, func(g *group) bool { return !g.replica.CalmUntil(at) || g.move() != nil })
}

// beatPeriod is how long a peer may go without a heartbeat. One that was lost or
// is late is followed by the next at once.
func (n *Node) beatPeriod(p *peer, claims bool, now time.Duration) time.Duration {
	switch {
	case p.beatPending || n.clock.Present(now) == 0:
		return 0
	case !claims:
		return clockBeatEvery
	case n.rest.resting && p.toldOfRest:
		return restingBeatEvery
	}
	return 0
}

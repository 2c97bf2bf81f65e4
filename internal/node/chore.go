package node

import (
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A roundRobin has the shards that a node leads take turns at some work, one batch at
// a time, so that the work is as light with a hundred shards as with one.
type roundRobin struct {
	busy   bool
	nextAt time.Duration
	turn   int
	share  share

	admittedAt time.Duration // its last batch beside a laggard
}

// next offers the turn to each shard until one starts a batch.
func (r *roundRobin) next(n *Node, now time.Duration, start func(*shardGroup) bool) {
	if r.busy || now < r.nextAt {
		return
	}
	for range n.groups {
		r.turn = (r.turn + 1) % len(n.groups)
		if s, ok := n.groups[r.turn].machine.(*shardGroup); ok && s.replica.Ready() && s.state.Founded() && start(s) {
			return
		}
	}
	r.nextAt = now + 2*TickEvery
}

// chore logs an entry of the leader's own, and keeps busy set until it is over.
func (s *shardGroup) chore(e *wire.Entry, now time.Duration, busy *bool, done func(*applied)) bool {
	if e == nil {
		return false
	}
	e.Time = s.node.clock.Present(now)
	*busy = e.Time != 0 && s.propose(e, now, proposal{done: func(result *applied) {
		*busy = false
		done(result)
	}})
	return *busy
}

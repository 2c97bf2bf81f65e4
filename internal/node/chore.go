package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/wire"
)

// A rota has the shards that a node leads take turns at a chore, so that
// it is as light with a hundred shards as with one.
type rota struct {
	chore  admit.Chore
	turn   int
	lookAt time.Duration // again, since no shard had work
}

// next offers the turn to each shard until one starts a batch.
func (r *rota) next(n *Node, now time.Duration, start func(*shardGroup) bool) {
	if now < r.lookAt || now < n.pacer.NextAt(r.chore) {
		return
	}
	for range n.groups {
		r.turn = (r.turn + 1) % len(n.groups)
		if s, ok := n.groups[r.turn].machine.(*shardGroup); ok && s.batches[r.chore] == 0 && s.replica.Ready() && s.state.Founded() && start(s) {
			return
		}
	}
	r.lookAt = now + 2*TickEvery
}

// log logs the entries of one batch of so many rows. If it reports true, done gets the last one's result.
func (r *rota) log(s *shardGroup, urgency admit.Urgency, rows int, entries []*wire.Entry, now time.Duration, done func(*applied)) bool {
	n, left := s.node, &s.batches[r.chore]
	var worked int
	var work time.Duration
	ended := func(result *applied) {
		if result != nil {
			worked, work = worked+result.Rows, work+result.took
		}
		if *left--; *left == 0 {
			n.pacer.Applied(r.chore, urgency, worked, work, now, n.loop.Now())
			sched.Wake(n.loop, n.pacer.NextAt(r.chore))
			r.lookAt = 0
			done(result)
		}
	}
	for _, e := range entries {
		if s.chore(e, now, new(bool), ended) {
			*left++
		}
	}
	if *left > 0 {
		n.pacer.Logged(r.chore, urgency, rows, now)
		sched.Wake(n.loop, n.pacer.NextAt(r.chore))
	}
	return *left > 0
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

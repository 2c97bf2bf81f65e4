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

	untried int // so many more batches are logged without a rehearsal
}

// A shard's writes wait while it evaluates a batch, which for cold rows is many reads of the
// disk, one after another. So the leader rehearses a batch before it logs it, which leaves
// those rows in memory. While that is quick anyway, it only does so now and then.
const (
	quickRehearsal = 4 * time.Millisecond
	rehearseEvery  = 16
)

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

// start is chore for a batch of the work.
func (r *roundRobin) start(s *shardGroup, e *wire.Entry, now time.Duration, done func(*applied)) bool {
	if e == nil {
		return false
	}
	if r.untried > 0 {
		r.untried--
		return s.chore(e, now, &r.busy, done)
	}
	n, state := s.node, s.state
	r.busy, e.Time = true, n.clock.Present(now)
	n.host.Go(func() {
		began := n.host.Elapsed()
		result := n.draft(state, n.store.DraftOffLoop(), 0, e)
		took := n.host.Elapsed() - began
		n.post(func(now time.Duration) {
			if result.abandon(); took < quickRehearsal {
				r.untried = rehearseEvery - 1
			}
			r.share.rehearsal = took
			if !s.chore(e, now, &r.busy, done) {
				r.nextAt = now + 2*TickEvery
			}
		})
	})
	return true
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

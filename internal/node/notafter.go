package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A caller in doubt reads back once its write's not-after time has passed, and that read
// settles the matter. So it waits for such a write if that is in the log, and no leader
// logs one whose time may have passed by the clock of any read so far.

var (
	errMayBeLate = memory.Errorf(memory.Unavailable, "the not-after time is so near that it may have passed by an earlier leader's clock")
	errCallIsDue = memory.Errorf(memory.Unavailable, "an admin call waits in the control group's log beyond its not-after time; check the disks of that group's nodes")
)

// keepTime updates the agreed present, and notes how far it has been.
func (n *Node) keepTime(now time.Duration) {
	before := n.clock.Present(now)
	if n.updateClock(); before != 0 {
		n.latestPresent = max(n.latestPresent, before.Add(n.host.Elapsed()-now))
	}
}

// mayHavePassed reports whether a read may have been served after a time, here or by an earlier leader.
func (g *group) mayHavePassed(t memory.Time) bool {
	n, now := g.node, g.node.host.Elapsed()
	present := n.clock.Present(now)
	return present == 0 || t < max(present, n.latestPresent, n.clock.Latest(g.tookOver+clock.MaxSpread))
}

// loggedWrites are those of this tenure that have yet to apply.
type loggedWrites struct {
	byOwner  map[memory.Hash][]*write // by place, in log order
	firstDue atomic.Int64             // no not-after time of theirs is earlier
	shares   ownerTally
}

// inTime refuses a write that may be late. It tells reads of the write before it looks
// at the clock, so a read that has not heard of it arrived before that look.
func (w *write) inTime(time.Duration) verdict {
	due := &w.shard.logged.firstDue
	due.Store(min(due.Load(), int64(w.NotAfter)))
	if w.shard.mayHavePassed(w.NotAfter) {
		return refuse(errMayBeLate)
	}
	return next
}

func (l *loggedWrites) add(w *write) {
	l.byOwner[w.place] = append(l.byOwner[w.place], w)
	*l.shares.of(w.place) += w.queueWeight()
}

// remove takes a write that is the first of its owner's.
func (l *loggedWrites) remove(w *write) {
	*l.shares.of(w.place) -= w.queueWeight()
	writes := l.byOwner[w.place]
	if writes[0], l.byOwner[w.place] = nil, writes[1:]; len(writes) == 1 {
		delete(l.byOwner, w.place)
	}
	if len(l.byOwner) == 0 {
		l.review()
	}
}

// review raises firstDue past the writes that are over.
func (l *loggedWrites) review() {
	first := memory.LastTime
	for _, writes := range l.byOwner {
		for _, w := range writes {
			first = min(first, w.NotAfter)
		}
	}
	l.firstDue.Store(int64(first))
}

// mayMissDue is safe for concurrent use. It must come before the read's proof of leadership,
// since a leader forgets its logged writes when it loses touch.
func (l *loggedWrites) mayMissDue(req *request) bool { return int64(req.Present) > l.firstDue.Load() }

// awaitDue calls then once the log holds no write that a read could see, and whose time had passed at its arrival.
func (s *shardGroup) awaitDue(req *request, then func()) {
	own, all := s.logged.byOwner[s.state.Place(req.Owner)], req.Ops[0].Kind == wire.ListOwners
	isDue := func(p *proposal) bool { return p.request != nil && p.request.NotAfter < req.Present }
	for _, w := range slices.Backward(own) {
		if !all && w.NotAfter < req.Present {
			s.awaitLast(func(p *proposal) bool { return p.request == w.request }, then)
			return
		}
	}
	if !all || !s.awaitLast(isDue, then) {
		then()
	}
}

// mayBeLate is inTime's opposite for an admin call. One that is plainly late may be a repeat, which only the log can answer.
func (c *controlGroup) mayBeLate(call *wire.Call, now time.Duration) bool {
	c.noteTerm(now)
	present := c.node.clock.Present(now)
	return present != 0 && call.NotAfter >= present && c.mayHavePassed(call.NotAfter)
}

// date keeps track of an admin call with a not-after time, until the reply that it returns is called.
func (c *controlGroup) date(call *wire.Call, reply func(wire.Reply)) func(wire.Reply) {
	if !call.Verb.Administers() || call.ID == 0 {
		return reply
	}
	c.dated[call] = struct{}{}
	return func(r wire.Reply) {
		delete(c.dated, call)
		reply(r)
	}
}

func (c *controlGroup) callIsDue(now time.Duration) bool {
	for call := range c.dated {
		if call.NotAfter < c.node.clock.Present(now) {
			return true
		}
	}
	return false
}

// An ownerTally counts by owner. Owners may share a count.
type ownerTally [256]int

func (t *ownerTally) of(place memory.Hash) *int { return &t[place[len(place)-1]] }

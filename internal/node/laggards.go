package node

import (
	"math"
	"time"

	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/wire"
)

// A shard commits at the pace of its faster majority, and a node applies the entries of all the
// leaders that it follows. So bulk work could leave it ever further behind. It tells them how far
// it lags, and they put off each piece of such work by as much, less what is tolerated. That is the
// node's drag. It has a limit, so the work slows down and never stops.
const (
	toleratedLag = 500 * time.Millisecond
	// At full speed at once, the work would put the node far behind again before it could say so.
	dragHalvesEvery = time.Second
	leastDrag       = 20 * time.Millisecond
	// Clients refuse their own batches if many take longer than this.
	longestBulkWait = 2 * time.Second
	longestRest     = time.Second // between a leader's own batches
	// A node of store version 4 tells only whether it lags by this much.
	plainLag = time.Second
)

// tellLag answers a heartbeat. It says nothing if the disk is stalled or full, since waiting would not help.
func (n *Node) tellLag(to wire.NodeID, now time.Duration) {
	switch lag := n.overdue(false, now); {
	case lag <= toleratedLag || n.syncer.stalled || n.space.full():
	case n.speaksPlain(to):
		n.send(to, wire.LaggingTopic, 0, &wire.Lagging{By: lag})
	case lag >= plainLag:
		n.send(to, wire.LaggingTopic, 0, &wire.Lagging{})
	}
}

// A drag is how long bulk work waits for a peer.
type drag struct{ was, at time.Duration }

func (d *drag) note(said *wire.Lagging, now time.Duration) {
	wait := longestRest
	if said.By != 0 {
		wait = min(said.By-toleratedLag, longestBulkWait)
	}
	*d = drag{max(wait, d.value(now)), now}
}

func (d *drag) value(now time.Duration) time.Duration {
	if d.was == 0 {
		return 0
	}
	left := time.Duration(float64(d.was) * math.Exp2(-float64(now-d.at)/float64(dragHalvesEvery)))
	if left < leastDrag {
		return 0
	}
	return left
}

// drag returns the greatest of the voters that answer.
func (g *group) drag(now time.Duration) (wait time.Duration) {
	n := g.node
	for _, id := range g.replica.Voters {
		if id != n.cfg.ID && now-n.peer(id).heardAt <= silentAfter {
			wait = max(wait, n.peer(id).drag.value(now))
		}
	}
	return wait
}

// admits reports whether a shard may log a batch of a migration or a conversion now, and takes it
// that it will. All of the node's shards that have a laggard share one rest.
func (r *roundRobin) admits(s *shardGroup, now time.Duration) bool {
	rest := min(s.drag(now), longestRest)
	if rest == 0 {
		return true
	}
	if now < r.admittedAt+rest {
		return false
	}
	r.admittedAt = now
	return true
}

// Bulk writes that wait have their own room, of this part of that for requests, so that they get no other
// caller refused. Once it is full, further ones do not wait.
const waitingBulkPart = 2

// Pace implements write.Gate. It has a bulk write wait for a laggard, once.
func (s *shardGroup) Pace(w *write.Write, now time.Duration) write.Verdict {
	req := w.Caller.(*request)
	if req.paced {
		return write.Next
	}
	if req.paced = true; !wire.Bulk(w.Ops) {
		return write.Next
	}
	n := s.node
	delay := min(s.drag(now), w.NotAfter.Sub(n.clock.Present(now))/4)
	if delay <= 0 || n.waitingBulk > n.load.maxBytes/waitingBulkPart || n.load.requests.Load() > n.load.maxRequests/8 {
		return write.Next
	}
	setAside := func(bytes int64) {
		n.waitingBulk += bytes
		n.load.bytes.Add(-bytes)
		s.held.bytes.Add(-bytes)
	}
	setAside(int64(req.size()))
	n.loop.At(now+delay, func(now time.Duration) {
		setAside(-int64(req.size()))
		w.Run(now)
	})
	return write.Wait
}

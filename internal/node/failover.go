package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// This file is the node's part in replacing a leader quickly: what it asks its followers to promise,
// the timer of a follower's campaign, and the calls that wait for the election.

const (
	// A late answer stretches the bound for a moment, and the grace for long. Each halves in about so long.
	tripFades  = time.Second
	hitchFades = 10 * time.Second
	// A node that is later than this for a campaign has been stalled itself.
	oversleptBy = 40 * time.Millisecond
	// A call is let go so long before its caller gives up, who would otherwise not know that it did nothing.
	releaseAhead = 2 * replica.BeatEvery
)

// A peak is the longest of some waits, of which older ones count for less.
type peak struct{ wait, at time.Duration }

func (p *peak) faded(fades, now time.Duration) time.Duration {
	halvings, part := (now-p.at)/fades, (now-p.at)%fades
	wait := p.wait >> halvings
	return wait - wait/2*(100*part/fades)/100
}

func (p *peak) note(wait, fades, now time.Duration) {
	if wait >= p.faded(fades, now) {
		*p = peak{wait, now}
	}
}

// punctuality is how late the heartbeats to one peer and their answers have been.
type punctuality struct {
	trip, hitch peak
	downAt      time.Duration // when an answer last showed that the link had been down
}

// note takes a wait, of which the peer's distance does not explain the excess.
func (p *punctuality) note(wait, excess, now time.Duration) {
	switch {
	case wait >= longestTrip:
		p.downAt = now
	case now-wait >= p.downAt: // the others had queued up meanwhile, and say nothing of the link as it is
		p.trip.note(wait, tripFades, now)
		p.hitch.note(excess, hitchFades, now)
	}
}

// pledgeFor returns what claims ask of a peer. Below its store floor they name nothing, and so get the longest bound.
func (n *Node) pledgeFor(p *peer, now time.Duration) wire.Pledge {
	if n.storeFence() < memory.NamedBounds {
		return wire.Pledge{}
	}
	gap := replica.BeatEvery
	if n.rest.resting {
		gap = longestRestingGap
	}
	return replica.PledgeFor(gap, p.punctuality.trip.faded(tripFades, now), p.punctuality.hitch.faded(hitchFades, now))
}

// ConnectionEnded says that one to a peer has ended, or could not be made. It is safe for concurrent use.
func (n *Node) ConnectionEnded(isPeer func(id wire.NodeID, address string) bool) {
	n.loop.Post(func(now time.Duration) {
		for _, id := range n.peers.neighbours {
			if !isPeer(id, n.mail.AddressOf(id)) {
				continue
			}
			for _, g := range n.groups {
				g.replica.Doubt(id, now)
				g.setAlarm(now)
			}
		}
	})
}

// setAlarm keeps an election that is due before the next tick from waiting for that.
func (g *group) setAlarm(now time.Duration) {
	at := g.replica.WakeAt()
	if at > now+replica.BeatEvery+TickEvery || at == g.alarmAt {
		return
	}
	g.alarmAt = at
	g.node.loop.At(at, func(now time.Duration) {
		if g.node.group(g.id) == g && g.alarmAt == at {
			g.excuseOversleeping(now)
			g.replica.Campaign(now)
			g.touch()
		}
	})
}

func (g *group) excuseOversleeping(now time.Duration) {
	if now-g.replica.WakeAt() > oversleptBy {
		g.replica.Overslept(now)
	}
}

// A heldCall came to a follower during an election. It is sent on to the winner, so that its caller need not poll.
type heldCall struct {
	*request
	until time.Duration
}

// redirectFollowing answers a request to a follower, off the loop.
func (s *shardGroup) redirectFollowing(req *request, sign replica.Sign) {
	until := sign.ElectsUntil
	if req.Deadline != 0 {
		until = min(until, req.Deadline-releaseAhead)
	}
	if until <= req.Arrived || !s.node.holdIfIdle(req) {
		req.redirectBy(sign)
		return
	}
	s.node.loop.Post(func(now time.Duration) {
		s.heldCalls = append(s.heldCalls, heldCall{req, until})
		s.touch()
	})
}

func (req *request) redirectBy(sign replica.Sign) {
	refusal := &memory.Error{Code: wire.NotLeader, Message: errNotLeader.Message, RetryAfter: sign.Promised}
	req.answer(&wire.Response{Err: refusal, Leader: sign.Leader})
}

// releaseCalls names the winner even if that is this node, since a read's validity has mostly passed by now.
func (g *group) releaseCalls(now time.Duration) {
	if len(g.heldCalls) == 0 {
		return
	}
	sign, follows := g.replica.Follows(now)
	if !follows {
		sign = replica.Sign{Leader: g.replica.Leader(now)}
	}
	g.heldCalls = slices.DeleteFunc(g.heldCalls, func(call heldCall) bool {
		over := now >= min(call.until, sign.ElectsUntil)
		if over {
			call.redirectBy(sign)
		}
		return over
	})
}

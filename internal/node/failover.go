package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/health"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// This file is the node's part in replacing a leader quickly: what it asks its followers to promise,
// and the timer of a follower's campaign. Calls wait for the election in held.go.

const (
	// A late answer stretches the bound for a moment, and the grace for long. Each halves in about so long.
	tripFades  = time.Second
	hitchFades = 10 * time.Second
	// A node that is later than this for a campaign has been stalled itself.
	oversleptBy = 40 * time.Millisecond
)

// A peak is the longest of some waits, of which older ones count for less.
type peak struct{ wait, at time.Duration }

func (p *peak) faded(fades, now time.Duration) time.Duration {
	halvings, part := (now-p.at)/fades, (now-p.at)%fades
	wait := p.wait >> halvings
	return wait - time.Duration(int64(wait/2)*part.Milliseconds()/fades.Milliseconds())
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
	case wait >= health.LongestTrip:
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
		if g.node.group(g.id) == g && g.alarmAt == at && !g.replica.Asleep() {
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

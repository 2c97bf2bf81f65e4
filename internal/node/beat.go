package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/node/controller"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// One heartbeat between two nodes serves all the groups that they share. Its
// answer renews leader leases, confirms waiting reads and samples the peer's clock.

func (n *Node) beatAll(now time.Duration) {
	n.noteRest(now)
	n.mail.Tick()
	for _, id := range n.peers.neighbours {
		p, claims := n.peer(id), n.claims(id)
		p.punctuality.note(n.health.LastLate(), n.health.LastLate(), now)
		if now-p.beatAt+replica.BeatEvery/2 >= n.beatPeriod(p, len(claims) > 0, now) {
			n.beat(id, claims, now)
		}
	}
}

// beatForReads sends early heartbeats for the reads that wait, one at a time to
// each peer, so that reads which arrive meanwhile share the next.
func (n *Node) beatForReads(now time.Duration) {
	for _, id := range n.peers.neighbours {
		if p := n.peer(id); p.beatAt <= n.peers.confirmAfter && !p.beatPending {
			n.beat(id, n.claims(id), now)
		}
	}
}

// claims returns what is good until its next call.
func (n *Node) claims(to wire.NodeID) []wire.Claim {
	claims := n.sleep.sleepers.Claims(n.peers.claims[:0], to)
	for _, g := range n.sleep.awake {
		if claim, ok := g.replica.Claim(); ok && g.replica.Has(to) {
			claims = append(claims, claim)
		}
	}
	n.peers.claims = claims
	return claims
}

func (n *Node) beat(to wire.NodeID, claims []wire.Claim, now time.Duration) {
	p := n.peer(to)
	if !p.beatPending {
		p.askedAt = now
	}
	p.beatAt, p.beatPending, p.toldOfRest = now, true, n.rest.resting
	pledge := n.pledgeFor(p, now)
	for i := range claims {
		claims[i].Pledge = pledge
	}
	n.sendList(to, wire.BeatTopic, len(claims), &wire.Beat{SentAt: now, Claims: claims})
}

// unreached returns the neighbours that have answered no heartbeat for as long as a node counts as up.
func (n *Node) unreached(now time.Duration) []wire.NodeID {
	return n.unansweredFor(controller.UpFor, now)
}

func (n *Node) unansweredFor(d, now time.Duration) (silent []wire.NodeID) {
	for _, id := range n.peers.neighbours {
		if p := n.peer(id); p.beatPending && now-p.askedAt > d {
			silent = append(silent, id)
		}
	}
	return silent
}

// unproven adds those that have yet to answer this process, or are sidelined. No planned stop may rely on them.
func (n *Node) unproven(now time.Duration) []wire.NodeID {
	silent := n.unreached(now)
	return slices.DeleteFunc(slices.Clone(n.peers.neighbours), func(id wire.NodeID) bool {
		return n.peer(id).heardAt != 0 && !slices.Contains(silent, id) && n.sidelines.standing.Of(id) == 0
	})
}

func (n *Node) answerBeat(from wire.NodeID, beat *wire.Beat, now time.Duration) {
	back := &wire.BeatBack{SentAt: beat.SentAt, Wall: n.host.Wall()}
	n.peers.supports = n.sleep.sleepers.Support(n.peers.supports[:0], from, beat.Claims, now, func(claim wire.Claim) (wire.Support, bool) {
		g := n.group(claim.Group)
		if g == nil {
			return wire.Support{}, false
		}
		if claim.Applied > g.replica.Log().Applied() || len(g.heldCalls) > 0 {
			g.touch()
		}
		return g.replica.Support(from, claim, now)
	})
	back.Supports = n.peers.supports
	if last := n.clock.LastTime(now); last != 0 {
		n.send(from, wire.LastTimeTopic, 0, &wire.LastTime{SentAt: beat.SentAt, Time: last})
	}
	n.tellReached(from, beat, now)
	if n.stalled {
		n.send(from, wire.StalledTopic, 0, &wire.Stalled{})
	}
	n.tellLag(from, now)
	if n.speaksPlain(from) {
		report := n.health.Report(from)
		report.Mood, report.Allowance = n.hosting.Mood(), uint32(n.keeper.Allowance(from, now))
		n.send(from, wire.HealthTopic, 0, report)
	}
	n.sendList(from, wire.BeatBackTopic, len(back.Supports), back)
}

func (n *Node) beatAnswered(from wire.NodeID, back *wire.BeatBack, now time.Duration) {
	p, trip := n.peer(from), now-back.SentAt
	p.beatPending, p.heardAt = false, now
	excess := n.health.Peer(from).NoteTrip(trip, now)
	p.punctuality.note(trip, excess, now)
	n.clock.Observe(from, back.Wall, back.SentAt, now)
	n.sleep.sleepers.Supported(from, back, now, func(support wire.Support) {
		if g := n.group(support.Group); g != nil {
			if g.replica.Supported(from, support, back.SentAt, now); len(g.waiting) > 0 {
				g.touch()
			}
		}
	})
}

func (n *Node) updateClock() {
	votes := func(g *group) bool { return g.replica.Votes(n.cfg.ID) }
	clocks := n.clocksToCompare()
	if len(clocks) == 0 && !slices.ContainsFunc(n.groups, votes) {
		return // it has no one to compare with yet, and only a sole voter may trust itself
	}
	before := n.host.Elapsed()
	unheard := func(id wire.NodeID) bool { return n.peer(id).heardAt == 0 }
	if before-n.startedAt < clockBeatEvery && slices.ContainsFunc(n.peers.clocks, unheard) {
		return // that one may be the only one to know that the clocks have stepped
	}
	wall := n.host.Wall()
	now := n.host.Elapsed()
	was := n.clockFault(now)
	n.clock.Update(n.cfg.ID, clocks, wall, before, now)
	if fault := n.clockFault(now); fault != "" && fault != was {
		n.cfg.Logger.Warn("the node has no agreed time, and serves nothing", "cause", fault)
	}
}

// clockFault says why the node has no present, if it has none.
func (n *Node) clockFault(now time.Duration) string {
	if n.clock.Present(now) != 0 {
		return ""
	}
	if len(n.peers.clocks) > 0 && !n.mail.HearsAnyone(now) {
		return "the node hears none of its peers, and so has no agreed time; check that they run and have its address"
	}
	return n.clock.Refusal().Message
}

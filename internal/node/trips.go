package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// A peer that has answered no heartbeat for silentAfter may be falling behind.
	silentAfter = 2 * time.Second
	// One that is back takes a moment to find out that it has.
	lagShowsWithin = 3 * time.Second

	// A link that is silent for this long is not slow but down, and its average begins anew.
	longestTrip = time.Second
	// TCP repairs most losses at once, so they hardly show in an average. The rest stop the link for 200 ms.
	// Each time that a heartbeat is later than usual by hiccup counts as that much, however long it lasts.
	hiccup      = 80 * time.Millisecond
	mostHiccups = 6 * hiccup
	hiccupsFade = 30 * time.Second

	// The quickest trip counts as a peer's distance for once to twice this long.
	distanceLasts = 2 * time.Minute
	// Long paths also vary more.
	tripPerDistance = 2
)

// A distance is the part of a round trip that comes of where two nodes stand. It is no fault, and waiting does not end it.
type distance struct {
	quickest, quickestBefore time.Duration
	renewAt                  time.Duration
}

func (d *distance) note(trip, now time.Duration) {
	switch {
	case d.renewAt == 0:
		*d = distance{trip, trip, now + distanceLasts}
	case now >= d.renewAt:
		*d = distance{trip, d.quickest, now + distanceLasts}
	default:
		d.quickest = min(d.quickest, trip)
	}
}

// excess returns how much of a trip the distance does not explain.
func (d *distance) excess(trip time.Duration) time.Duration {
	return max(trip-tripPerDistance*min(d.quickest, d.quickestBefore), 0)
}

// peerHealth is what a node knows of another's, and of the link to it.
type peerHealth struct {
	said   wire.Health
	toldAt time.Duration

	link         wire.Link
	lastTrip     time.Duration
	distance     distance
	inHiccup     bool
	doubtedUntil time.Duration
}

func (p *peerHealth) fresh(now time.Duration) bool {
	return p.toldAt != 0 && now-p.toldAt <= silentAfter
}

// mayLag reports whether the peer has lately been silent, or behind in some shard.
func (p *peerHealth) mayLag(now time.Duration) bool { return now < p.doubtedUntil }

// watch runs at each tick. Catching up is cause enough for hiccups, and so is a peer that is late with all its mail.
func (p *peer) watch(weLag, drags bool, step, now time.Duration) {
	h, l := &p.health, &p.health.link
	if now-p.heardAt > silentAfter || h.said.Waits[wire.LagSign] > admit.ToleratedLag || drags {
		h.doubtedUntil = now + lagShowsWithin
	}
	var silence time.Duration
	if p.beatPending {
		silence = now - p.askedAt
	}
	l.Latest = min(h.distance.excess(max(h.lastTrip, silence)), longestTrip)
	late, lateToAll := l.Latest > l.Trip+hiccup, h.said.Waits[wire.TripSign] >= signs[wire.TripSign].long
	if l.Hiccups = average(l.Hiccups, 0, step, hiccupsFade); late && !h.inHiccup && !weLag && !h.mayLag(now) && !lateToAll {
		l.Hiccups = min(l.Hiccups+hiccup, mostHiccups)
	}
	if h.inHiccup, l.Trip = late, average(l.Trip, l.Latest, step, signs[wire.TripSign].averaged); silence >= longestTrip {
		l.Trip = 0
	}
}

// watchPeers returns the link to the median peer, by the worse account of its two ends.
func (n *Node) watchPeers(step, now time.Duration) wire.Link {
	var trips, hiccups, latest []time.Duration
	for _, id := range n.peers.neighbours {
		p := n.peer(id)
		p.watch(n.health.waits[wire.LagSign] > admit.ToleratedLag, n.pacer.Drag(now, id) > 0, step, now)
		if ours, theirs := p.health.link, p.health.said.Link; p.health.fresh(now) {
			trips, hiccups = append(trips, max(ours.Trip, theirs.Trip)), append(hiccups, max(ours.Hiccups, theirs.Hiccups))
			latest = append(latest, max(ours.Latest, theirs.Latest))
		}
	}
	return wire.Link{Trip: lowMedian(trips), Hiccups: lowMedian(hiccups), Latest: lowMedian(latest)}
}

// lowMedian takes the better of two, since the other peer may be the slow one.
func lowMedian(waits []time.Duration) time.Duration {
	if len(waits) == 0 {
		return unknown
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)/2]
}

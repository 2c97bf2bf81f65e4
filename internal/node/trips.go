package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

const (
	longestTrip = time.Second // so that a silence is soon forgotten
	// TCP repairs most losses at once, so they hardly show in an average. The rest stop the link for 200 ms.
	// Each time that a heartbeat is later than usual by hiccup counts as that much, however long it lasts.
	hiccup      = 80 * time.Millisecond
	mostHiccups = 6 * hiccup
	hiccupsFade = 30 * time.Second
)

// peerHealth is what a node knows of another's, and of the link to it.
type peerHealth struct {
	said   wire.Health
	toldAt time.Duration

	link         wire.Link
	lastTrip     time.Duration
	inHiccup     bool
	doubtedUntil time.Duration
}

func (p *peerHealth) fresh(now time.Duration) bool {
	return p.toldAt != 0 && now-p.toldAt <= silentAfter
}

// mayLag reports whether the peer has lately been silent, or behind in some shard.
func (p *peerHealth) mayLag(now time.Duration) bool { return now < p.doubtedUntil }

// watch runs at each tick, and returns what a round trip takes just now. Catching up is cause enough for hiccups.
func (p *peer) watch(weLag bool, step, now time.Duration) (trip time.Duration) {
	h := &p.health
	if now-p.heardAt > silentAfter || h.said.Waits[wire.LagSign] > toleratedLag || p.drag.value(now) > 0 {
		h.doubtedUntil = now + lagShowsWithin
	}
	if trip = h.lastTrip; p.beatPending {
		trip = max(trip, now-p.askedAt)
	}
	trip = min(trip, longestTrip)
	late := trip > h.link.Trip+hiccup
	if h.link.Hiccups = average(h.link.Hiccups, 0, step, hiccupsFade); late && !h.inHiccup && !weLag && !h.mayLag(now) {
		h.link.Hiccups = min(h.link.Hiccups+hiccup, mostHiccups)
	}
	h.inHiccup, h.link.Trip = late, average(h.link.Trip, trip, step, signs[wire.TripSign].averaged)
	return trip
}

// watchPeers returns the link to the median peer, by the worse account of its two ends, and what a trip takes just now.
func (n *Node) watchPeers(step, now time.Duration) (median wire.Link, latest time.Duration) {
	var trips, hiccups, samples []time.Duration
	for _, id := range n.peers.neighbours {
		p := n.peer(id)
		sample := p.watch(n.health.waits[wire.LagSign] > toleratedLag, step, now)
		var theirs wire.Link
		if p.health.fresh(now) {
			theirs = p.health.said.Link
		}
		trips, hiccups = append(trips, max(p.health.link.Trip, theirs.Trip)), append(hiccups, max(p.health.link.Hiccups, theirs.Hiccups))
		samples = append(samples, max(sample, theirs.Trip))
	}
	return wire.Link{Trip: lowMedian(trips), Hiccups: lowMedian(hiccups)}, lowMedian(samples)
}

// lowMedian takes the better of two, since the other peer may be the slow one.
func lowMedian(waits []time.Duration) time.Duration {
	if len(waits) == 0 {
		return unknown
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)/2]
}

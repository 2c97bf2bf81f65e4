package health

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// SilentAfter is how long a peer may answer no heartbeat before it counts as falling behind.
	SilentAfter = 2 * time.Second
	// One that is back takes a moment to find out that it has.
	lagShowsWithin = 3 * time.Second

	// LongestTrip is the silence after which a link is not slow but down, and its average begins anew.
	LongestTrip = time.Second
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

// A Contact is how a peer answers the node's heartbeats.
type Contact struct {
	HeardAt    time.Duration // when it last did
	Unanswered time.Duration // how long the first that is pending has been, or zero
	Drags      bool          // it lags so that background work waits for it
}

// A Peer is what a node knows of another's health, and of the link to it.
type Peer struct {
	said   wire.Health
	toldAt time.Duration

	link         wire.Link
	lastTrip     time.Duration
	distance     distance
	inHiccup     bool
	doubtedUntil time.Duration
}

// Peer never returns nil.
func (m *Monitor) Peer(id wire.NodeID) *Peer {
	p := m.peers[id]
	if p == nil {
		p = new(Peer)
		m.peers[id] = p
	}
	return p
}

// NoteReport takes the peer's report.
func (p *Peer) NoteReport(said *wire.Health, now time.Duration) { p.said, p.toldAt = *said, now }

// Said returns the peer's last report, and whether that still counts.
func (p *Peer) Said(now time.Duration) (_ *wire.Health, fresh bool) {
	return &p.said, p.toldAt != 0 && now-p.toldAt <= SilentAfter
}

// NoteTrip takes a heartbeat's round trip, and returns how much of it the peer's distance does not explain.
func (p *Peer) NoteTrip(trip, now time.Duration) (excess time.Duration) {
	p.lastTrip = trip
	p.distance.note(trip, now)
	return p.distance.excess(trip)
}

// QuickestTrip returns that of the last minutes.
func (p *Peer) QuickestTrip() time.Duration { return p.distance.quickest }

// IsBehind reports whether the peer was far behind in some shard, by its last report.
func (p *Peer) IsBehind() bool { return p.said.Waits[wire.LagSign] >= replica.NearTime }

// MayLag reports whether the peer has lately been silent, or behind in some shard.
func (p *Peer) MayLag(now time.Duration) bool { return now < p.doubtedUntil }

// watch runs at each tick.
func (p *Peer) watch(c Contact, weLag bool, step, now time.Duration) {
	if now-c.HeardAt > SilentAfter || p.said.Waits[wire.LagSign] > admit.ToleratedLag || c.Drags {
		p.doubtedUntil = now + lagShowsWithin
	}
	l := &p.link
	l.Latest = min(p.distance.excess(max(p.lastTrip, c.Unanswered)), LongestTrip)
	late := l.Latest > l.Trip+hiccup
	// Catching up is cause enough for hiccups, and so is a peer that is late with all its mail.
	excused := weLag || p.MayLag(now) || p.said.Waits[wire.TripSign] >= signs[wire.TripSign].long
	l.Hiccups = average(l.Hiccups, 0, step, hiccupsFade)
	if late && !p.inHiccup && !excused {
		l.Hiccups = min(l.Hiccups+hiccup, mostHiccups)
	}
	p.inHiccup = late
	l.Trip = average(l.Trip, l.Latest, step, signs[wire.TripSign].averaged)
	if c.Unanswered >= LongestTrip {
		l.Trip = 0
	}
}

// watchPeers returns the link to the median peer, by the worse account of its two ends.
func (m *Monitor) watchPeers(step, now time.Duration) wire.Link {
	var trips, hiccups, latest []time.Duration
	for _, id := range m.node.Neighbours() {
		p := m.Peer(id)
		p.watch(m.node.Contact(id, now), m.waits[wire.LagSign] > admit.ToleratedLag, step, now)
		if said, fresh := p.Said(now); fresh {
			ours, theirs := p.link, said.Link
			trips, hiccups = append(trips, max(ours.Trip, theirs.Trip)), append(hiccups, max(ours.Hiccups, theirs.Hiccups))
			latest = append(latest, max(ours.Latest, theirs.Latest))
		}
	}
	return wire.Link{Trip: lowMedian(trips), Hiccups: lowMedian(hiccups), Latest: lowMedian(latest)}
}

// lowMedian takes the better of two, since the other peer may be the slow one.
func lowMedian(waits []time.Duration) time.Duration {
	if len(waits) == 0 {
		return Unknown
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)/2]
}

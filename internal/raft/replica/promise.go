package replica

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A follower that supports a claim promises to help elect no other node. That promise has two parts.
//
// The bound is for safety: the leader's lease rests on it, and nothing shortens it. The grace that follows
// is the failure detector. It only keeps a leader that is late in office, so a hint of its death may end it.
const (
	longestBound = wire.LongestBound
	leastGrace   = 250 * time.Millisecond
	// longestPromise is a bound and its grace together.
	longestPromise = longestBound + leastGrace
)

// leaseOf returns how long a lease runs from the send of a heartbeat that a majority answered with
// such a bound. It is shorter, for clocks that run at different rates.
func leaseOf(bound time.Duration) time.Duration { return boundOf(bound) * 9 / 10 }

// boundOf reads the bound of a claim or of its answer. A leader that names none counts on the longest.
func boundOf(named time.Duration) time.Duration {
	return min(cmp.Or(named, longestBound), longestBound)
}

// PledgeFor returns what a leader asks of a follower that gets a heartbeat each period. Its answers have
// just been taking trip, and have lately been up to hitch later than their distance explains.
func PledgeFor(period, trip, hitch time.Duration) wire.Pledge {
	const slack, hitches = 50 * time.Millisecond, 6
	// The lease must last until the next answer, or reads would wait for it.
	bound := min((period+slack+2*trip)*10/9, longestBound)
	grace := min(max(hitches*hitch, leastGrace), longestPromise-bound)
	return wire.Pledge{Bound: bound.Truncate(time.Millisecond), Grace: grace.Truncate(time.Millisecond)}
}

// forgetPromises starts a replica that may have promised just before it stopped. No later
// promise takes that one's place, since it may have been made in a later term than the disk's.
func (r *Replica) forgetPromises(now time.Duration) {
	if len(r.Voters) > 1 {
		r.promise(0, longestBound, 0, now)
		r.forgotUntil = r.election.promisedUntil
	}
}

// pledge promises what a claim asks.
func (r *Replica) pledge(to wire.NodeID, asked wire.Pledge, now time.Duration) {
	bound, grace := termsOf(asked)
	r.promise(to, bound, grace, now)
}

func termsOf(asked wire.Pledge) (_, grace time.Duration) {
	bound := boundOf(asked.Bound)
	return bound, min(max(asked.Grace, leastGrace), longestPromise-bound)
}

func (r *Replica) promise(to wire.NodeID, bound, grace, now time.Duration) {
	// An earlier heartbeat may have asked for more, and its lease still run.
	boundUntil := max(r.election.boundUntil, now+bound)
	r.election = election{promisedTo: to, boundUntil: boundUntil, suspectsFrom: now + bound}
	r.endPromiseAt(now + bound + grace)
}

func (r *Replica) endPromiseAt(until time.Duration) {
	e := &r.election
	e.promisedUntil = max(until, e.boundUntil)
	e.campaignAt = e.promisedUntil + r.turn()
	r.turnSignpost()
}

// Doubt is for a peer to which a connection has ended. That proves nothing, so it ends only the grace, or a transfer.
func (r *Replica) Doubt(peer wire.NodeID, now time.Duration) {
	if l := r.leader; l != nil {
		if f := l.follower(peer); f != nil {
			f.doubted = true
		}
		return
	}
	e := &r.election
	if e.promisedTo != peer {
		return
	}
	r.Wake()
	if now < e.promisedUntil && !e.doubts {
		e.doubts, e.suspectsFrom = true, min(e.suspectsFrom, now)
		r.endPromiseAt(now)
	}
}

// Overslept is for a node that has missed a time of WakeAt. The leader's heartbeat may be
// waiting to be read, or the same stall have held it up, so it gets one more chance.
func (r *Replica) Overslept(now time.Duration) {
	e := &r.election
	if r.leader == nil && e.boundUntil != 0 && e.promisedTo != 0 && e.campaigns == 0 && !e.doubts && !e.reprieved && !e.gaveWay {
		e.reprieved = true
		r.endPromiseAt(now + BeatEvery)
	}
}

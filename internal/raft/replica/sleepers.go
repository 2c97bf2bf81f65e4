package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

const (
	// A follower wakes this long before its promise ends, so that its node has a tick in between.
	wakesBeforeEnd = BeatEvery + BeatEvery/4
	// A leader wakes once a follower has been silent for this long, well before it could be out of touch.
	wakesAfterSilence = outOfTouchAfter * 3 / 4
)

// Sleepers stands in for a node's sleeping replicas in its heartbeats. It belongs to the node's loop.
//
// It has one rule: a heartbeat or an answer first wakes each sleeper for which it does not say exactly
// what that one expects. Only then does it renew the promise or the lease that the others share.
type Sleepers struct {
	links []*link // by peer
}

// A link is what the sleepers share towards one peer.
type link struct {
	peer wire.NodeID

	led                     roll // the groups in which the peer follows this node
	confirmedAt, answeredAt time.Duration
	leasedUntil             sharedTime // by the latest answer alone, since earlier ones were about other groups

	followed                    roll // those in which it leads
	claimedAt, boundUntil       time.Duration
	pledge                      wire.Pledge
	promisedUntil, suspectsFrom sharedTime
}

func (s *Sleepers) link(peer wire.NodeID) *link {
	i, found := slices.BinarySearchFunc(s.links, peer, func(k *link, id wire.NodeID) int { return cmp.Compare(k.peer, id) })
	if !found {
		s.links = slices.Insert(s.links, i, &link{peer: peer, confirmedAt: longAgo, answeredAt: longAgo, claimedAt: longAgo})
	}
	return s.links[i]
}

func (k *link) leaderIsLate(now time.Duration) bool {
	return now+wakesBeforeEnd >= k.promisedUntil.load()
}

func (k *link) followerIsLate(now time.Duration) bool { return now-k.answeredAt >= wakesAfterSilence }

// Claims appends those of the sleeping leaders to a peer.
func (s *Sleepers) Claims(claims []wire.Claim, to wire.NodeID) []wire.Claim {
	places := s.link(to).led.places
	for i := range places {
		if places[i].sleeper != nil {
			claims = append(claims, places[i].claim())
		}
	}
	return claims
}

// Support appends the answers to a heartbeat's claims. Those that no sleeper expects go to other.
func (s *Sleepers) Support(supports []wire.Support, from wire.NodeID, claims []wire.Claim, now time.Duration,
	other func(wire.Claim) (wire.Support, bool),
) []wire.Support {
	k := s.link(from)
	var pledge wire.Pledge
	if len(claims) > 0 {
		pledge = claims[0].Pledge
	}
	k.followed.beginCall()
	for i := range claims {
		claim := &claims[i]
		if p := k.followed.find(claim.Group); p != nil && p.expects(claim) && claim.Pledge == pledge {
			k.followed.mark(p)
			supports = append(supports, p.support(pledge.Bound))
		} else if support, ok := other(*claim); ok {
			supports = append(supports, support)
		}
	}
	k.followed.wakeUnmarked()

	bound, grace := termsOf(pledge)
	k.claimedAt, k.pledge, k.boundUntil = now, pledge, max(k.boundUntil, now+bound)
	k.suspectsFrom.store(now + bound)
	k.promisedUntil.store(max(now+bound+grace, k.boundUntil))
	return supports
}

func (p *place) expects(claim *wire.Claim) bool {
	return claim.InTouch && claim.Term == p.term && claim.Roster == p.roster && claim.Applied == p.applied
}

// support is the answer of a follower that is well, and has all that the leader has.
func (p *place) support(bound time.Duration) wire.Support {
	return wire.Support{Group: p.group, ClaimTerm: p.term, Term: p.term, Commit: p.applied, Promised: true, CanLead: true, Bound: bound}
}

// Supported takes the answer to a heartbeat. The supports that no sleeper expects go to other.
func (s *Sleepers) Supported(from wire.NodeID, back *wire.BeatBack, now time.Duration, other func(wire.Support)) {
	k := s.link(from)
	overtaken, slow := back.SentAt <= k.confirmedAt, now-back.SentAt > outOfTouchAfter/2
	var bound time.Duration
	if i := slices.IndexFunc(back.Supports, func(support wire.Support) bool { return support.Promised }); i >= 0 {
		bound = back.Supports[i].Bound
	}
	k.led.beginCall()
	for i := range back.Supports {
		support := &back.Supports[i]
		if p := k.led.find(support.Group); p != nil && *support == p.support(bound) && !slow {
			k.led.mark(p)
		} else {
			other(*support)
		}
	}
	if overtaken {
		return
	}
	k.led.wakeUnmarked()
	k.confirmedAt, k.answeredAt = back.SentAt, now
	k.leasedUntil.store(back.SentAt + leaseOf(bound))
}

// Tick wakes those whose peer has fallen silent.
func (s *Sleepers) Tick(now time.Duration) {
	for _, k := range s.links {
		if k.leaderIsLate(now) {
			k.followed.wakeAll()
		}
		if k.followerIsLate(now) {
			k.led.wakeAll()
		}
	}
}

// CalmUntil is Replica.CalmUntil for all that sleep.
func (s *Sleepers) CalmUntil(at time.Duration) bool {
	return !slices.ContainsFunc(s.links, func(k *link) bool { return k.followed.asleep > 0 && at >= k.promisedUntil.load() })
}

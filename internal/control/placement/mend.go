package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// ControlSize returns how many voters the control group of so many nodes has.
func ControlSize(nodes int) int {
	if nodes >= mostSeats {
		return mostSeats
	}
	return min(nodes, Replication)
}

// size returns how many voters a group should have.
func (p *plan) size(g *group) int {
	if g.Repairs > 0 {
		return Replication
	}
	if g.ID != wire.ControlGroup || len(g.held) < Replication {
		return len(g.held)
	}
	return p.seats(g)
}

// keeps reports whether a voter, or a newcomer that is to become one, may stay.
// Not every cut stops a move, so a newcomer gives way only to a node that has none.
func (p *plan) keeps(g *group, n *node) bool {
	if p.awaits(g, n) {
		return true
	}
	if p.yieldsSeat(g, n) {
		return false
	}
	better := func(other *node) bool { return !g.voters.has(other) && p.cutFor(g, other) == 0 }
	if !g.fitsOn(n) && slices.ContainsFunc(p.usable, func(other *node) bool { return better(other) && g.fitsOn(other) }) {
		return false
	}
	return g.waitsItsTurn(n) || n.stays() && (g.held.has(n) || n.silent < GiveUpAfter) && (p.cutFor(g, n) < GiveUpAfter || !slices.ContainsFunc(p.usable, better))
}

// fitsOn reports whether a node holds the group or would take a copy. Even a full one takes the control group's.
func (g *group) fitsOn(n *node) bool { return !n.full || g.held.has(n) || g.ID == wire.ControlGroup }

// waitsItsTurn reports whether a holder that is aside stays until another has been replaced. To replace
// both at once might take the control group's leader, which cannot join a group whose majority it does not reach.
func (g *group) waitsItsTurn(n *node) bool {
	return n.aside && g.active.has(n) && slices.ContainsFunc(g.held, func(other *node) bool { return !other.aside && !other.usable() })
}

// cutFor returns how long a node that would be new to a group has been cut from one that holds it.
func (p *plan) cutFor(g *group, n *node) (longest time.Duration) {
	if len(p.Cuts) == 0 || g.held.has(n) {
		return 0
	}
	for _, holder := range g.active {
		longest = max(longest, p.Cuts[Between(n.ID, holder.ID)])
	}
	return longest
}

// mend replaces the voters that are gone or draining, and brings the group to its size.
func (p *plan) mend(g *group) {
	size := p.size(g)
	if !p.open(g) || len(g.voters) == size && !slices.ContainsFunc(g.voters, func(n *node) bool { return !p.keeps(g, n) }) {
		return
	}
	// A move that is under way may be holding the very place that it now waits for.
	if g.Move == nil && !g.sender().free() {
		return
	}
	voters := slices.DeleteFunc(slices.Clone(g.voters), func(n *node) bool { return !p.keeps(g, n) })
	if g.ID == wire.ControlGroup {
		voters = p.seated(g, voters)
	}
	for len(voters) > size {
		worst := slices.MaxFunc(voters, func(a, b *node) int {
			return cmp.Or(cmp.Compare(a.silent, b.silent), voters.inZone(a.Zone)-voters.inZone(b.Zone), cmp.Compare(a.ID, b.ID))
		})
		voters = slices.DeleteFunc(voters, func(n *node) bool { return n == worst })
	}
	kept := len(voters)
	for len(voters) < size {
		n := p.recruit(g, voters)
		if n == nil {
			break
		}
		voters = append(voters, n)
	}
	if len(voters) < size {
		// Those that cannot be replaced keep their places. One that drains is better
		// than a newcomer that has died. Places that the group was only to grow by lapse.
		places := min(len(g.voters), max(size, len(g.held)))
		live := slices.DeleteFunc(slices.Concat(g.voters, g.held), func(n *node) bool { return !n.up })
		for _, candidates := range []team{live, g.voters} {
			for left := candidates.less(voters); len(voters) < places && len(left) > 0; left = left.less(voters) {
				// A newcomer may have taken the zone of one of them.
				voters = append(voters, slices.MinFunc(left, func(a, b *node) int { return voters.inZone(a.Zone) - voters.inZone(b.Zone) }))
			}
		}
		voters = voters[:min(len(voters), places)]
	}
	if len(voters) == len(g.voters) && len(voters.less(g.voters)) == 0 {
		return
	}
	if p.NewLeader && voters.crowding() > g.voters.crowding() {
		return
	}
	if heir := p.heir(g, voters, kept); heir < len(voters) && !voters.has(g.voters[0]) {
		voters[0], voters[heir] = voters[heir], voters[0]
	}
	p.order(g, voters)
}

// heir returns which voter is to lead in place of a preferred one that goes. In a shard that is the
// newcomer, which keeps the load even. The control group has no such reason for another election.
func (p *plan) heir(g *group, voters team, newcomer int) int {
	leader := slices.IndexFunc(voters, func(n *node) bool { return n.ID == p.Planner })
	if g.ID == wire.ControlGroup && leader >= 0 {
		return leader
	}
	return newcomer
}

// leadFromWithinReach gives a moving shard to a holder that is up, if one that is aside may be leading it.
// That one cannot reach the control group's leader, which may be the only newcomer to be had.
func (p *plan) leadFromWithinReach(g *group) {
	if g.ID == wire.ControlGroup || g.Move == nil || !p.open(g) || !slices.ContainsFunc(g.active, func(n *node) bool { return n.aside }) {
		return
	}
	mayLead := func(n *node) bool { return n.up && g.held.has(n) }
	// Only the leader asks a node that has left for its purge, so one that reaches all holders is best.
	i := slices.IndexFunc(g.voters, func(n *node) bool {
		return mayLead(n) && !slices.ContainsFunc(g.active, func(other *node) bool {
			_, cut := p.Cuts[Between(n.ID, other.ID)]
			return cut
		})
	})
	if i < 0 {
		i = slices.IndexFunc(g.voters, mayLead)
	}
	if i > 0 {
		p.order(g, g.voters.with(0, g.voters[i]).with(i, g.voters[0]))
	}
}

// spreadOverZones takes a voter out of a zone that has more than its share. Even a node that ails is better than that.
func (p *plan) spreadOverZones(g *group) {
	if !p.calm(g) || g.voters.crowding() <= leastCrowding(len(g.voters), p.zones) || !g.sender().free() {
		return
	}
	crowded := slices.MaxFunc(g.voters, func(a, b *node) int {
		return cmp.Or(g.voters.inZone(a.Zone)-g.voters.inZone(b.Zone), cmp.Compare(a.replicas, b.replicas))
	})
	i := slices.Index(g.voters, crowded)
	if n := p.recruit(g, slices.Delete(slices.Clone(g.voters), i, i+1)); n != nil && g.fitsOn(n) && p.cutFor(g, n) == 0 {
		if voters := g.voters.with(i, n); voters.crowding() < g.voters.crowding() {
			p.order(g, voters)
		}
	}
}

func leastCrowding(voters, zones int) (pairs int) {
	for i := range voters {
		pairs += i / zones
	}
	return pairs
}

// recruit returns the best node to add to some voters, or nil if there is none or
// all in the best zones are busy.
func (p *plan) recruit(g *group, voters team) *node { return p.recruitBesides(g, voters, nil) }

func (p *plan) recruitBesides(g *group, voters team, excluded *node) *node {
	type rank struct {
		full, crowding, passing, ails, busy, copies, excessPeers int
		load                                                     float64
		cut                                                      time.Duration
	}
	var best *node
	var lowest rank
	trial := append(slices.Clone(voters), nil)
	for _, n := range p.recruitable(g, voters) {
		r := rank{cut: min(p.cutFor(g, n), GiveUpAfter), crowding: voters.inZone(n.Zone), load: n.replicas}
		if !g.fitsOn(n) {
			r.full = 1
		}
		if n == excluded || voters.has(n) || best != nil && r.cut == lowest.cut && r.full == lowest.full && r.crowding > lowest.crowding {
			continue
		}
		if !g.held.has(n) {
			r.copies, r.busy = 1, n.moves/movesPerNode
		}
		if n.ails {
			r.ails = 1
		}
		if g.ID == wire.ControlGroup {
			r.passing = g.held.less(voters).inZone(n.Zone) // a leaver votes until its successor does
		}
		if trial[len(voters)] = n; g.ID != wire.ControlGroup {
			r.excessPeers = max(trial.mostPeers()-maxPeers, 0)
		}
		if best == nil || cmp.Or(cmp.Compare(r.cut, lowest.cut), r.full-lowest.full, r.crowding-lowest.crowding, r.copies-lowest.copies,
			r.passing-lowest.passing, r.ails-lowest.ails, r.excessPeers-lowest.excessPeers, r.busy-lowest.busy, cmp.Compare(r.load, lowest.load)) < 0 {
			best, lowest = n, r
		}
	}
	if lowest.busy > 0 {
		return nil
	}
	return best
}

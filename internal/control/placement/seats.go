package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A shard that has lost its majority can be repaired, and the control group cannot. So wherever the nodes that stay
// are in three zones or more, no zone gets half of that group's seats, even if a drain or a replacement must wait.

// seats returns how many voters the control group should have. It grows with the
// nodes that are up, and shrinks with those that stay, but not below three.
func (p *plan) seats(g *group) int {
	fit := func(nodes team) int { return ControlSize(len(p.withinZones(nodes, mostSeats))) }
	return max(Replication, fit(p.usable), min(len(g.voters), fit(p.staying)))
}

// hasSeatFor reports whether a group of some size would outlive a node's zone, with that node among its voters.
func (p *plan) hasSeatFor(n *node, voters team, size int) bool {
	outside := size - voters.inZone(n.Zone) - 1
	return p.stayingZones < Replication || outside >= wire.Majority(size)
}

// withinZones returns as many of some nodes as such a group has seats for in their zones, and prefers the first.
func (p *plan) withinZones(nodes team, size int) (seated team) {
	for _, n := range nodes {
		if p.hasSeatFor(n, seated, size) {
			seated = append(seated, n)
		}
	}
	return seated
}

// recruitable returns the nodes that may be added to some of a group's voters.
func (p *plan) recruitable(g *group, voters team) team {
	if g.ID != wire.ControlGroup {
		return p.usable
	}
	size := p.size(g)
	return slices.DeleteFunc(slices.Clone(p.usable), func(n *node) bool { return !p.hasSeatFor(n, voters, size) })
}

// seated returns the voters of the control group that its next order keeps, given those that may stay.
//
// A move adds all its newcomers before it drops anyone, and takes no heed of zones. So it replaces one
// voter, and the next waits for its end, unless it is a newcomer that cannot stay. But a move to voters
// of whom most are gone never ends, since the group drops nobody whom its majority needs.
func (p *plan) seated(g *group, mayStay team) team {
	quietestLast := slices.SortedStableFunc(slices.Values(mayStay), func(a, b *node) int { return cmp.Compare(a.silent, b.silent) })
	size := p.size(g)
	leavers := g.voters.less(p.withinZones(quietestLast, size))
	remaining := slices.DeleteFunc(slices.Clone(g.voters), func(n *node) bool { return n.gone })
	stuck := len(remaining) < wire.Majority(len(g.voters))
	if size != len(g.voters) || len(leavers) == 0 || stuck {
		return g.voters.less(leavers)
	}
	if g.Move != nil {
		return g.voters.less(leavers.less(g.held))
	}
	slices.SortStableFunc(leavers, func(a, b *node) int { return cmp.Compare(b.silent, a.silent) })
	for _, n := range leavers {
		if rest := g.voters.less(team{n}); p.recruit(g, rest) != nil {
			return rest
		}
	}
	return g.voters
}

// Beside a sidelined node, a reboot needs the control group. But of that group's five voters, one that
// reboots cannot rejoin beside two that are silent, as a lost zone's may be. The group is small, so
// from then on a silent voter keeps its seat only for seatKeptFor, if a zone has room for another.
const (
	seatKeptFor = 3 * time.Second
	// A new leader counts silence from its own start, but a sideline shows that it began earlier.
	sidelinedSeatKeptFor = time.Second
	// votersPerZone is the most that the group can have in a zone, and outlive that zone.
	votersPerZone = mostSeats / 2
)

// yieldsSeat reports whether a voter is to be replaced for that reason. It counts
// against its own zone's room, since the rest of that zone may be about to fail too.
func (p *plan) yieldsSeat(g *group, n *node) bool {
	overdue := n.silent >= seatKeptFor || n.Sidelined != 0 && n.silent >= sidelinedSeatKeptFor
	if g.ID != wire.ControlGroup || !overdue || n.up || n.aside || len(p.Map.Sidelines().Orders) == 0 {
		return false
	}
	hasRoom := func(other *node) bool { return !g.voters.has(other) && g.voters.inZone(other.Zone) < votersPerZone }
	return slices.ContainsFunc(p.usable, hasRoom)
}

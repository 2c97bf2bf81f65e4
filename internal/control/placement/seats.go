package placement

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// Beside a sidelined node, a reboot needs the control group. But of that group's five voters, one that
// reboots cannot rejoin beside two that are silent, as a lost zone's may be. The group is small, so
// from then on a silent voter keeps its seat only for seatKeptFor, if a zone has room for another.
const (
	seatKeptFor = 3 * time.Second
	// A new leader counts silence from its own start, but a sideline shows that it began earlier.
	sidelinedSeatKeptFor = time.Second
	// votersPerZone is the most that the group can have in a zone, and outlive that zone.
	votersPerZone = 2
)

// yieldsSeat reports whether a voter is to be replaced for that reason. One is at a time.
func (p *plan) yieldsSeat(g *group, n *node) bool {
	isSilent := func(voter *node) bool {
		overdue := voter.silent >= seatKeptFor || voter.Sidelined != 0 && voter.silent >= sidelinedSeatKeptFor
		return overdue && !voter.up && !voter.aside
	}
	if g.ID != wire.ControlGroup || !isSilent(n) || len(p.Map.Sidelines().Orders) == 0 {
		return false
	}
	goesFirst := func(other *node) bool { return isSilent(other) && other.ID > n.ID }
	rest := g.voters.less(team{n})
	hasRoom := func(other *node) bool { return !g.voters.has(other) && rest.inZone(other.Zone) < votersPerZone }
	return !slices.ContainsFunc(g.voters, goesFirst) && slices.ContainsFunc(p.usable, hasRoom)
}

package placement

import (
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// nearCallers reports whether a node is in the leader zone. Without one, all are.
func (p *plan) nearCallers(n *node) bool { return p.Map.LeadsFrom(n.ID) }

// leadFromZone makes a shard's voter in the leader zone its preferred leader. While that one is
// down it stays so, and thus gets the shard back after an outage.
func (p *plan) leadFromZone(g *group) {
	if g.ID == wire.ControlGroup || !p.calm(g) {
		return
	}
	if i := slices.IndexFunc(g.voters, p.nearCallers); i > 0 && !g.voters[i].ails {
		p.order(g, g.voters.with(0, g.voters[i]).with(i, g.voters[0]))
	}
}

package node

import (
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// shardsBehind returns those whose leader could not do without another voter.
func (n *Node) shardsBehind(now time.Duration) (behind []wire.GroupID) {
	for _, g := range n.groups {
		if r := g.replica; g.id != wire.ControlGroup && r.Votes(n.cfg.ID) && r.Leader(now) != 0 && !r.KeepsUp(now) {
			behind = append(behind, g.id)
		}
	}
	return behind
}

// ailing returns the nodes that are up, and should be given no more work.
func (c *controlGroup) ailing(now time.Duration) (nodes []wire.NodeID) {
	for _, m := range c.state.View().Map.Members {
		if c.up(m.ID, now) && c.reports[m.ID].Ails() {
			nodes = append(nodes, m.ID)
		}
	}
	return nodes
}

package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// missedAfter is how long a neighbour must have left heartbeats unanswered before this node lets it be sidelined.
const missedAfter = time.Second

// sidelines is what the node's shards need to know of sidelined nodes. Package replica has the rule.
type sidelines struct {
	standing wire.Sidelines  // in the node's map
	ruling   *wire.Sidelines // nil until the control group has answered this process, as this generation
	rejoins  uint64          // how many generations this process has begun since its start
}

func (n *Node) followSidelines(standing wire.Sidelines) {
	before := n.sidelines.standing
	n.sidelines.standing = standing
	for _, order := range before.Orders {
		if !standing.Lifted(order) || !slices.Contains(n.peers.neighbours, order.Node) {
			continue
		}
		for _, g := range n.groups {
			g.replica.Readmit(order.Node, n.turnAt)
			g.touch()
		}
	}
}

// question is what a check-in asks until the node has its ruling, and otherwise zero.
func (n *Node) question() uint64 {
	if n.sidelines.ruling != nil || n.storeFence() < memory.Sidelines {
		return 0
	}
	return n.mail.Incarnation() + 2*n.sidelines.rejoins // odd, and so never zero
}

// forgetRuling is for a new generation, of which the control group knew nothing then.
func (n *Node) forgetRuling() {
	n.sidelines.ruling = nil
	n.sidelines.rejoins++
}

func (n *Node) takeRuling(ruling *wire.Ruling) {
	if ruling.Question == n.question() && ruling.Question != 0 {
		n.sidelines.ruling = &ruling.Sidelines
	}
}

// awaitsLift reports whether the node, or a neighbour that it hears again, is still sidelined in its map.
// It then checks in at each tick, since their shards can lose no other voter meanwhile.
func (n *Node) awaitsLift() bool {
	return slices.ContainsFunc(n.sidelines.standing.Orders, func(order wire.Sideline) bool {
		return order.Node == n.cfg.ID || n.mail.LastMail(order.Node) > n.checkIn.sentAt
	})
}

// Rule implements controller.Group.
func (c *controlGroup) Rule(to wire.NodeID, ruling *wire.Ruling) {
	if to == c.node.cfg.ID {
		c.node.takeRuling(ruling)
	} else {
		c.node.send(to, wire.RulingTopic, 0, ruling)
	}
}

var noSidelines wire.Sidelines

// Sidelines implements replica.Env. The control group itself counts every voter, or it might never lift an order.
func (g *group) Sidelines() *wire.Sidelines {
	if g.id == wire.ControlGroup {
		return &noSidelines
	}
	return &g.node.sidelines.standing
}

// Ruling implements replica.Env.
func (g *group) Ruling() *wire.Sidelines { return g.node.sidelines.ruling }

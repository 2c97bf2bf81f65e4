package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// obstacle says what keeps the node from doing its share. With none, its groups
// could do without another of their voters.
func (n *Node) obstacle(now time.Duration) string {
	view := n.view.Load()
	switch {
	case n.clock.Present(now) == 0:
		return n.clockFault(now)
	case view == nil || view.Map.Version == 0:
		return "it has no shard map yet"
	case n.certificateFault(now) != "":
		return n.certificateFault(now)
	case n.vetting.holdsCalls.Load():
		return errVetting.Message
	case n.succession.restored.Load():
		return errRestoredElsewhere.Message
	case n.succession.unlooked.Load():
		return errUnlooked.Message
	case n.belowWindow():
		return n.errBelowWindow().Message
	case n.sidelines.standing.Of(n.cfg.ID) != 0:
		return "it is sidelined until the control group finds it well"
	}
	for listed := range view.Map.Groups {
		g := n.group(listed.ID)
		switch {
		case g != nil && g.replica.KeepsUp(now):
		case g != nil && !g.replica.Votes(n.cfg.ID): // a move's learner, on which nothing depends
		case g != nil:
			if _, waitsFor := g.replica.Rejoining(); len(waitsFor) > 0 {
				return fmt.Sprintf("group %d waits for nodes %v", listed.ID, waitsFor)
			}
			return fmt.Sprintf("group %d has no leader, or this node is catching up with it", listed.ID)
		case slices.Contains(listed.Replicas, n.cfg.ID):
			return fmt.Sprintf("it has no replica of group %d yet", listed.ID)
		}
	}
	return ""
}

// awaited returns the nodes without whose answers some replica of a shard cannot rejoin.
func (n *Node) awaited() (silent []wire.NodeID) {
	for _, g := range n.sleep.awake {
		if _, waitsFor := g.replica.Rejoining(); g.id != wire.ControlGroup {
			silent = append(silent, waitsFor...)
		}
	}
	slices.Sort(silent)
	return slices.Compact(silent)
}

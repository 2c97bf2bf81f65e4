package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A binary's window is two store floors: its own version, and the one before. It answers no call by
// an older rule. Below the window it only applies the logs, until every member runs it and the
// control group has raised the floor.

// oldestFloor is the lowest at which this binary serves.
func (n *Node) oldestFloor() memory.Version { return n.cfg.StoreVersion.OldestFloor() }

// belowWindow is false while the node knows no floor.
func (n *Node) belowWindow() bool { return n.view.Load() != nil && n.storeFence() < n.oldestFloor() }

func (n *Node) inWindow(view *wire.View) bool { return view.Orders.Fences.Store >= n.oldestFloor() }

// A disk from below the window must rejoin even if its witness fits, since an older binary leaves no
// sign of a run from another directory. But that binary would keep to a rejoin once it had begun. So
// the node holds its replicas as they were until it can end, and going back costs nothing until then.

// releaseIfPeersAreUp waits for nodes, and not for their replicas' answers. A peer that has
// missed a split can answer for the child only once the parent is released.
func (n *Node) releaseIfPeersAreUp(now time.Duration) {
	isAway := func(id wire.NodeID) bool { return n.peer(id).binary < n.oldestFloor() }
	waits := func(g *group) bool {
		_, silent := g.replica.Rejoining()
		return slices.ContainsFunc(silent, isAway)
	}
	if n.held && !slices.ContainsFunc(n.groups, waits) {
		n.stop(n.release(now))
	}
}

func (n *Node) release(now time.Duration) error {
	if !n.held {
		return nil
	}
	return n.mail.Rejoin(now)
}

func (n *Node) errBelowWindow() *memory.Error {
	return memory.Errorf(memory.Unavailable, "store version %d serves once the store floor is at least %d; the floor rises by itself "+
		"when every node runs this version or is declared lost, and `lethe status` or `lethe node status` names the others", n.cfg.StoreVersion, n.oldestFloor())
}

func (n *Node) warnIfBelowWindow() {
	if n.belowWindow() {
		n.cfg.Logger.Warn(n.errBelowWindow().Message, "store_floor", n.storeFence())
	}
}

// checkPeersBinary stops a node that was started in a cluster that it cannot serve, so that
// a rolling restart ends at its first node. A binary of the previous version proves nothing
// until the control group's leader has been heard: the floor may have risen while this node was down.
func (n *Node) checkPeersBinary(mail *wire.Mail) error {
	oldest, theirs := n.oldestFloor(), mail.StoreVersion
	if n.storeFence() >= oldest || theirs > oldest || theirs == oldest && (!n.belowWindow() || n.checkIn.heardAt == 0) {
		return nil
	}
	return fmt.Errorf("node %d runs store version %d, and the store floor is below %d, where this binary of version %d cannot serve beside it; "+
		"stop all nodes and then start them on this one, or roll to version %[3]d and raise the floor to %[3]d first",
		mail.From, theirs, oldest, n.cfg.StoreVersion)
}

// takeBelowWindow is for a request to a replica whose log has yet to show a floor in the window.
func (s *shardGroup) takeBelowWindow(req *request, now time.Duration) {
	switch n := s.node; {
	case n.belowWindow() || s.replica.Leading() && s.state.Founded():
		req.refuse(n.errBelowWindow())
	case s.replica.Leading():
		req.refuse(errUnfounded)
	default:
		s.redirect(req, now)
	}
}

package node

import (
	"time"

	"github.com/lanternway/lethe/internal/node/controller"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// syncingFor returns how long the running sync has taken. It is safe for concurrent use.
func (n *Node) syncingFor(now time.Duration) time.Duration {
	if began := n.syncer.beganAt.Load(); began != nil {
		return now - *began
	}
	return 0
}

// DiskStalled reports whether a sync has taken so long that the node gives way as a leader.
// It is safe for concurrent use, since the loop too waits for such a disk in the end.
func (n *Node) DiskStalled() bool { return n.syncingFor(n.host.Elapsed()) >= replica.StalledSync }

// peerStalled reports whether a peer has lately said so of its own disk.
func (n *Node) peerStalled(id wire.NodeID, now time.Duration) bool {
	at := n.peer(id).stalledAt
	return at != 0 && now-at < controller.UpFor
}

// syncWait returns how long syncs take now, unless there has been none for a while.
func (n *Node) syncWait(now time.Duration) time.Duration {
	switch s := &n.syncer; {
	case now-s.endedAt < silentAfter:
		return max(s.took, n.syncingFor(now))
	case s.running:
		return n.syncingFor(now)
	}
	return unknown
}

// noteStall tells the operator.
func (n *Node) noteStall() {
	was := n.syncer.stalled
	if n.syncer.stalled = n.DiskStalled(); n.syncer.stalled != was {
		n.cfg.Logger.Warn("the disk's syncs have stalled, or resumed", "stalled", !was)
	}
}

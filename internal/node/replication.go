package node

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// replicationBytes is the measure of all that the node holds for replication. Its replicas
// share a Budget of that size, and this file bounds what lies outside them.
func (n *Node) replicationBytes() int { return int(min(n.cfg.CacheBytes/8, 32<<20)) }

// The inbox is the mail that waits for the loop.
type inbox struct{ bytes atomic.Int64 }

const leastInboxBytes = 4 << 20

// postMail is safe for concurrent use. It drops the mail if the loop is far behind.
func (n *Node) postMail(size int, receive func(now time.Duration)) {
	if !wire.MailFits(size, int(n.inbox.bytes.Load()), max(n.replicationBytes(), leastInboxBytes)) {
		return
	}
	n.inbox.bytes.Add(int64(size))
	n.loop.Post(func(now time.Duration) {
		n.inbox.bytes.Add(-int64(size))
		receive(now)
	})
}

// maySendSnapshot bounds the transfers to a peer, each of which holds a chunk and repeats it.
// They are more than the peer takes at once, since it may have to postpone some.
func (n *Node) maySendSnapshot(to wire.NodeID) bool {
	transfers := 0
	for _, g := range n.groups {
		for _, out := range g.snapshots.outgoing {
			if out.to == to {
				transfers++
			}
		}
	}
	return transfers < max(2*maxIncoming, n.replicationBytes()/4/maxChunkBytes)
}

package node

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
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

// Followers that are far behind in applying withhold their acknowledgements. So whichever
// replica of a majority is the slow one, it shows as a queue in the leader's own log.
const (
	longestQueue = time.Second
	// A re-key that has just slowed down for a laggard is the likely cause of a queue, which then drains by itself.
	longestQueueBesideMoves = 3 * time.Second
	// While the node has little room for requests, what is left is for erases and the like.
	longestCrowdedQueue = 100 * time.Millisecond
	// A shorter one than this is no backlog, however long it stands.
	leastQueueBytes = 64 << 10
)

var errBacklog = memory.Errorf(memory.Overloaded, "the shard's replicas are behind in applying its writes; try again shortly")

func (g *group) backlogged(now time.Duration) bool {
	long := longestQueue
	if m := &g.node.mover; (m.busy || m.admittedAt != 0 && now-m.admittedAt < longestQueueBesideMoves) && g.drag(now) > 0 {
		long = longestQueueBesideMoves
	}
	return g.queuesFor(long, now) || g.queuesFor(longestCrowdedQueue, now) && g.node.load.crowded()
}

// queuesFor leaves a stalled disk aside, since the node then hands over.
func (g *group) queuesFor(long, now time.Duration) bool {
	return len(g.proposals) > 0 && now-g.proposals[0].at-g.node.syncingFor(now) > long && g.replica.Unapplied() > leastQueueBytes
}

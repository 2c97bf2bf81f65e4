package node

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/wire"
)

// This file tells the node's admit.Pacer what it watches.

// delays counts the requests that have waited for longer than the pacer tolerates.
type delays struct {
	count  atomic.Uint64
	served uint64 // by all shards, when the pacer was last told
}

func (n *Node) tellPacer(now time.Duration) {
	var served uint64
	for _, s := range *n.shards.Load() {
		served += s.upkeep.Served()
	}
	d := &n.delays
	n.pacer.Observe(admit.Signs{
		Requests: served - min(d.served, served), Delayed: d.count.Swap(0), Sync: n.syncWait(now), DiskBehind: n.store.Crowded(),
	}, now)
	d.served = served
	for _, id := range n.peers.neighbours {
		if now-n.peer(id).heardAt > silentAfter {
			n.pacer.Forget(id)
		}
	}
}

// A node of store version 4 tells only whether it lags by this much.
const plainLag = time.Second

// tellLag answers a heartbeat. It says nothing if the disk is stalled or full, since waiting would not help.
func (n *Node) tellLag(to wire.NodeID, now time.Duration) {
	switch lag := n.overdue(false, now); {
	case lag <= admit.ToleratedLag || n.stalled || n.space.full():
	case n.speaksPlain(to):
		n.send(to, wire.LaggingTopic, 0, &wire.Lagging{By: lag})
	case lag >= plainLag:
		n.send(to, wire.LaggingTopic, 0, &wire.Lagging{})
	}
}

func (n *Node) noteLag(of wire.NodeID, said *wire.Lagging, now time.Duration) {
	n.pacer.Lags(of, cmp.Or(said.By, admit.ToleratedLag+plainLag), now)
}

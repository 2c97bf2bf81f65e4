package node

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/node/health"
	"github.com/lanternway/lethe/internal/wire"
)

// This file tells the node's admit.Pacer what it watches.

// delays counts the requests that have waited for longer than the pacer tolerates.
type delays struct {
	count    atomic.Uint64
	noticed  atomic.Uint64
	served   uint64 // by all shards, when the pacer was last told
	followed uint64 // writes, since then

	coreWait atomic.Int64
}

// mostRewriting is far below what would make puts wait for write-back.
const mostRewriting = 16 << 20

func (n *Node) tellPacer(now time.Duration) {
	served := n.keeper.Served()
	d := &n.delays
	n.pacer.Observe(admit.Signs{
		Requests: served - min(d.served, served), Delayed: d.count.Swap(0), Sync: n.syncWait(now), DiskBehind: n.store.Crowded(),
		Rekeying: n.keeper.Rekeying(), Noticed: d.noticed.Swap(0), Followed: d.followed, CoreWait: time.Duration(d.coreWait.Swap(0)),
		RekeyEnding: n.keeper.RekeyEnding(), MovedBehind: n.keeper.Rekeying() && n.store.Rewriting() > min(n.cfg.CacheBytes/8, mostRewriting),
	}, now)
	d.served, d.followed = served, 0
	if n.cfg.CoreWait != nil && n.keeper.Rekeying() {
		n.host.Go(func() { d.coreWait.Store(int64(n.cfg.CoreWait())) })
	}
	for _, id := range n.peers.neighbours {
		if now-n.peer(id).heardAt > health.SilentAfter {
			n.pacer.Forget(id)
		} else if said, fresh := n.health.Peer(id).Said(now); fresh {
			n.pacer.Allows(id, admit.Allowance(said.Allowance))
		}
	}
}

// tellLag answers a heartbeat. It says nothing if the disk is stalled or full, since waiting would not help.
func (n *Node) tellLag(to wire.NodeID, now time.Duration) {
	if lag := n.health.Lag(now); lag > admit.ToleratedLag && !n.stalled && !n.space.Full() {
		n.send(to, wire.LaggingTopic, 0, &wire.Lagging{By: lag})
	}
}

func (n *Node) noteLag(of wire.NodeID, said *wire.Lagging, now time.Duration) {
	n.pacer.Lags(of, said.By, now)
}

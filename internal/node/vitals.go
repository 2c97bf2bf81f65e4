package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Work is a kind of request.
type Work uint8

// The kinds.
const (
	ReadWork  Work = iota
	WriteWork      // erases too
	LeaseWork      // grants and renewals
)

// An Observer hears of each answer, on any goroutine. The refusal may be nil.
type Observer func(work Work, arrived time.Duration, refusal *memory.Error)

// Vitals are a node's state at one moment. Each lag is that of the worst shard
// that the node leads.
type Vitals struct {
	Present     memory.Time   // zero if no majority agrees on it
	ClockOffset time.Duration // of the machine's clock from Present

	Replicas, Leading, Rejoining int

	SnapshotsInstalled uint64 // since its start

	Obstacle string // why the node is not ready, if it is not

	Slow         wire.Resource // than at its peers, now or lately
	ShardsBehind int

	SpareBytes uint64  // that its disk can take before it counts as full
	SpareTime  float64 // the part that its requests leave to background work

	ReplicaLag  uint64        // in log entries; the control group counts too
	SweepLag    time.Duration // since no expired or erased row was left
	EvidenceLag time.Duration // for which the backup target has been owed something

	LastPurge   memory.Time // when its last complete pass began; zero if it does not know yet
	PurgeWithin time.Duration

	// Only the control group's leader has these.
	Cluster *wire.Status
	Backups *wire.Backups
}

// Vitals is safe for concurrent use. It calls done on the loop, unless the node has stopped.
func (n *Node) Vitals(done func(*Vitals)) {
	n.loop.Post(func(now time.Duration) {
		v := &Vitals{Present: n.clock.Present(now), Replicas: len(n.groups), PurgeWithin: n.cfg.PurgeWithin, Obstacle: n.obstacle(now)}
		v.SpareBytes, v.SpareTime, v.SnapshotsInstalled = n.space.Spare(), n.pacer.Spare(), n.installs
		v.Slow, v.ShardsBehind = n.health.Slow(now), len(n.health.ShardsBehind(now))
		v.ClockOffset = n.host.Wall().Sub(n.clock.Present(n.host.Elapsed()))
		n.stop(n.loadJSON(layout.NodeLastPurge.Key(), &v.LastPurge))
		for _, g := range n.groups {
			v.add(g, now)
		}
		if c := n.control; c != nil && c.replica.Ready() && c.controller.State().View() != nil && !c.controller.AwaitsCheckIns(now) {
			v.Cluster = c.controller.Query(&wire.Call{Verb: wire.GetStatus}, now).Status
			v.Backups = c.controller.Query(&wire.Call{Verb: wire.GetBackups}, now).Backups
		}
		done(v)
	})
}

func (v *Vitals) add(g *group, now time.Duration) {
	if rejoining, _ := g.replica.Rejoining(); rejoining {
		v.Rejoining++
	}
	if !g.replica.Ready() {
		return
	}
	v.Leading++
	v.ReplicaLag = max(v.ReplicaLag, g.replica.Lag())
	s, ok := g.machine.(*shardGroup)
	if !ok || !s.state.Founded() {
		return
	}
	v.SweepLag = max(v.SweepLag, s.upkeep.SweepLag(now))
	v.EvidenceLag = max(v.EvidenceLag, s.evidence.Lag(now))
}

func (req *request) observe(refusal *memory.Error) {
	switch {
	case req.observer == nil:
	case req.Writes():
		req.observer(WriteWork, req.Arrived, refusal)
	default:
		req.observer(ReadWork, req.Arrived, refusal)
	}
}

func (n *Node) observeCall(call *wire.Call, arrived time.Duration, refusal *memory.Error) {
	if n.cfg.Observer != nil && (call.Verb == wire.GrantLease || call.Verb == wire.RenewLease) {
		n.cfg.Observer(LeaseWork, arrived, refusal)
	}
}

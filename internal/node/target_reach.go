package node

import (
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// targetReach does the probes of an evidence.Reach.
type targetReach struct {
	evidence.Reach
	visits  int           // under way
	endedAt time.Duration // the last of them, or when there last were none
	probing bool
	failure error // of the last probe
	cutOff  bool

	identifiedAt time.Duration // when a visit last found no copy, or zero after a failure
}

func (r *targetReach) beginVisit() { r.visits++ }

func (r *targetReach) endVisit(err error, now time.Duration) {
	if r.visits, r.endedAt = r.visits-1, now; err != nil {
		r.identifiedAt = 0
		r.Doubt()
	}
}

// giveWayIfCutFromTarget follows judgeHealth.
func (n *Node) giveWayIfCutFromTarget(now time.Duration) {
	r, view := &n.reach, n.view.Load()
	if r.visits == 0 {
		r.endedAt = now
	} else if now-r.endedAt >= evidence.SlowVisit {
		r.Doubt()
	}
	if view == nil || view.Orders.Backup.Stream.ID == 0 || len(n.peers.neighbours) == 0 {
		r.Clear()
	}
	if r.ProbeDue(now) {
		if r.probing || r.failure != nil {
			n.tellNeighbours(wire.ProbeAskTopic, &view.Orders.Backup)
		}
		n.probeTarget(&view.Orders.Backup, func(time.Duration) {})
	}
	if was := r.cutOff; was != r.CutOff(now) {
		r.cutOff = !was
		n.cfg.Logger.Warn("the node cannot use the backup target though a peer can, or that has ended", "cut_off", r.cutOff, "error", r.failure)
	}
	if r.cutOff {
		n.wakeAll()
		for _, g := range n.groups {
			g.replica.Health = max(g.replica.Health, replica.Overworked)
		}
	}
}

func (n *Node) tellNeighbours(topic wire.Topic, order *wire.BackupOrder) {
	for _, id := range n.peers.neighbours {
		if n.peer(id).binary >= memory.WholeVersion {
			n.send(id, topic, wire.ControlGroup, &wire.Sighting{Stream: order.Stream.ID, Adoptions: order.Adoptions})
		}
	}
}

func (n *Node) probeTarget(order *wire.BackupOrder, succeeded func(now time.Duration)) {
	r := &n.reach
	if r.probing {
		return
	}
	r.probing = true
	began := n.loop.Now()
	n.atTarget(order.Stream.Location, order.Identity, func(b backup.Bucket) error {
		return backup.Probe(b, order.Stream.ID, n.cfg.ID)
	}, func(err error, now time.Duration) {
		stillSlow := r.cutOff && now-began >= evidence.SlowVisit // or it would take its shards back after each probe
		if r.probing, r.failure = false, err; err == nil && !stillSlow {
			r.Clear()
			succeeded(now)
		}
	})
}

// takeProbeWord takes a peer's question, or its answer.
func (n *Node) takeProbeWord(topic wire.Topic, said *wire.Sighting, asked time.Duration) {
	switch view := n.view.Load(); {
	case view == nil || said.Stream != view.Orders.Backup.Stream.ID || said.Adoptions != view.Orders.Backup.Adoptions:
	case topic == wire.ProbedTopic:
		n.reach.PeerReaches(asked)
	default:
		n.probeTarget(&view.Orders.Backup, func(now time.Duration) {
			if now-asked < evidence.SlowVisit {
				n.tellNeighbours(wire.ProbedTopic, &view.Orders.Backup) // others may have asked meanwhile
			}
		})
	}
}

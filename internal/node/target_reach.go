package node

import (
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// The control group's leader may share a node's clone. So its pulses count only once it would have given way too.
const cloneSuspicion = 15 * time.Second

// targetReach does the probes of an evidence.Reach.
type targetReach struct {
	evidence.Reach
	visits  int           // under way
	endedAt time.Duration // the last of them, or when there last were none
	probing bool
	asked   bool  // by a peer, since the last probe ended
	failure error // of the last probe
	cutOff  bool

	// A clone takes any probe. So a node that its peers have outvoted must also find a pulse
	// from well after this time, which is zero otherwise.
	suspectAt memory.Time

	identifiedAt time.Duration // when a visit last found no copy, or zero after a failure
	peerProbedAt time.Duration // when a peer last said that it can use the target
}

func (r *targetReach) beginVisit() { r.visits++ }

func (r *targetReach) endVisit(err error, now time.Duration) {
	if r.visits, r.endedAt = r.visits-1, now; err != nil {
		r.identifiedAt = 0
		r.Doubt()
	}
}

// suspectClone has the node give way, unless it finds that another writes to its target.
func (n *Node) suspectClone() {
	n.reach.suspectAt = max(n.reach.suspectAt, n.clock.Present(n.loop.Now()))
	n.reach.Doubt()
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
		r.suspectAt = 0
		r.Clear()
	}
	if r.suspectAt != 0 && n.control != nil && n.control.replica.Leading() { // its own pulse shows nothing
		n.suspectClone()
	}
	if r.ProbeDue(now) {
		if r.probing || r.failure != nil {
			n.tellNeighbours(wire.ProbeAskTopic, &view.Orders.Backup)
		}
		n.probeTarget(&view.Orders.Backup)
	}
	if was := r.cutOff; was != r.CutOff(now) {
		r.cutOff = !was
		n.cfg.Logger.Warn("the node cannot use the backup target though a peer can, or that has ended", "cut_off", r.cutOff, "error", r.failure)
	}
	if c := n.control; c != nil && c.controller.GivesWay() {
		c.replica.Health = max(c.replica.Health, replica.Overworked)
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
		n.send(id, topic, wire.ControlGroup, &wire.Sighting{Stream: order.Stream.ID, Adoptions: order.Adoptions, Note: plainProbe})
	}
}

func (n *Node) probeTarget(order *wire.BackupOrder) {
	r := &n.reach
	if r.probing {
		return
	}
	r.probing = true
	began, suspectAt := n.loop.Now(), r.suspectAt
	n.atTarget(order.Stream.Location, order.Identity, func(b backup.Bucket) error {
		err := backup.Probe(b, order.Stream.ID, n.cfg.ID)
		if err == nil && suspectAt != 0 {
			err = backup.CheckPulse(b, suspectAt.Add(cloneSuspicion))
		}
		return err
	}, func(err error, now time.Duration) {
		slow, asked := now-began >= evidence.SlowVisit, r.asked
		r.probing, r.asked, r.failure = false, false, err
		stillSlow := r.cutOff && slow // or it would take its shards back after each probe
		if err != nil || stillSlow || r.suspectAt != suspectAt {
			return
		}
		r.suspectAt = 0
		r.Clear()
		if asked && !slow {
			n.tellNeighbours(wire.ProbedTopic, order) // others may have asked meanwhile
		}
	})
}

// takeProbeWord takes a peer's question, or its answer.
func (n *Node) takeProbeWord(from wire.NodeID, topic wire.Topic, said *wire.Sighting, now time.Duration) {
	switch view := n.view.Load(); {
	case view == nil || said.Stream != view.Orders.Backup.Stream.ID || said.Adoptions != view.Orders.Backup.Adoptions:
	case topic == wire.ProbedTopic:
		if n.takePulseWord(from, said, now); said.Note <= plainProbe {
			n.reach.peerProbedAt = now
			n.reach.PeerReaches(now)
		}
	case said.Note > plainProbe:
		n.lookForPulse(from, said, &view.Orders.Backup)
	default:
		n.reach.asked = true
		n.probeTarget(&view.Orders.Backup)
	}
}

package node

import (
	"iter"
	"time"

	"github.com/lanternway/lethe/internal/node/health"
	"github.com/lanternway/lethe/internal/wire"
)

// This file joins package health to the node.

// healthNode is a health.Node.
type healthNode struct{ n *Node }

func (h healthNode) Neighbours() []wire.NodeID           { return h.n.peers.neighbours }
func (h healthNode) Replicas() iter.Seq[*health.Replica] { return partsOf(h.n.groups, healthOf) }
func (h healthNode) Awake() iter.Seq[*health.Replica]    { return partsOf(h.n.sleep.awake, healthOf) }

func healthOf(g *group) *health.Replica { return &g.health }

func (h healthNode) Contact(id wire.NodeID, now time.Duration) health.Contact {
	p := h.n.peer(id)
	contact := health.Contact{HeardAt: p.heardAt, Drags: h.n.pacer.Drag(now, id) > 0}
	if p.beatPending {
		contact.Unanswered = now - p.askedAt
	}
	return contact
}

func (n *Node) judgeHealth(now time.Duration) {
	dueAt := min(n.beatAt+TickEvery, now)
	if n.rest.resting {
		dueAt = now // it may have put the tick off
	}
	n.health.Judge(health.Sample{DueAt: dueAt, Sync: n.syncWait(now), Busy: n.hosting.Mood() == wire.Busy}, now)
}

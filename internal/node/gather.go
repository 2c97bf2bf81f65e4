package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/node/rounds"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/wire"
)

// This file joins package rounds to the node.

// schedule has a group log its proposals in this turn, or at the end of the round.
func (g *group) schedule(p write.Proposer, now time.Duration) {
	n := g.node
	if mayWait(p, now) && n.round.Join(now) {
		g.replica.Defer()
		n.inRound = append(n.inRound, g)
		return
	}
	g.touch()
	n.endRound()
}

// mayWait is false for a write that has waited for something else already.
func mayWait(p write.Proposer, now time.Duration) bool {
	w, isWrite := p.(*write.Write)
	return isWrite && w.Unhurried && !w.Erases() && now-w.Arrived < rounds.Length
}

func (n *Node) endRound() {
	n.round.End()
	for _, g := range n.inRound {
		if n.group(g.id) == g {
			g.replica.Resume()
			g.touch()
		}
	}
	clear(n.inRound)
	n.inRound = n.inRound[:0]
}

// gatherLeaders runs at each tick.
func (n *Node) gatherLeaders(now time.Duration) {
	if n.cfg.CPU != nil && n.view.Load() != nil {
		sample := rounds.Sample{At: now, CPU: n.cfg.CPU(), Well: n.health.Well() && !n.stalled && n.leaveBy == 0}
		sample.Requests = n.keeper.Served()
		sample.Rekeying = slices.ContainsFunc(n.sleep.awake, (*group).rekeys)
		sample.PeerBusy = slices.ContainsFunc(n.peers.neighbours, func(id wire.NodeID) bool { return n.moodOf(id, now) == wire.Busy })
		if n.controlLeader(now) == n.cfg.ID {
			sample.Controls = len(n.knownMap().Members)
		}
		was := n.hosting.Mood() == wire.Inviting
		if n.hosting.Note(sample); was != (n.hosting.Mood() == wire.Inviting) {
			n.cfg.Logger.Info("the node has begun or ceased to invite leaders", "invites", !was)
		}
	}
	for _, g := range n.sleep.awake {
		g.prefer(now)
	}
}

func (g *group) rekeys() bool {
	s, ok := g.machine.(*shardGroup)
	return ok && (s.state.MovesRows() || s.state.Inspects())
}

// prefer goes by the map, unless the shard's voter with the lowest id invites it, from within the leader zone.
func (g *group) prefer(now time.Duration) {
	voters := g.replica.Destined
	if len(voters) == 0 {
		return
	}
	g.replica.Preferred = voters[0]
	host := slices.Min(voters)
	if g.id != wire.ControlGroup && g.node.moodOf(host, now) == wire.Inviting && g.node.knownMap().LeadsFrom(host) {
		g.replica.Preferred = host
	}
}

// mayWellLead reports whether the node leads the group, or would once leaders have gathered or gone back.
func (g *group) mayWellLead() bool {
	self, voters := g.node.cfg.ID, g.replica.Destined
	return g.replica.Leading() || len(voters) > 0 && (voters[0] == self || slices.Min(voters) == self)
}

func (n *Node) moodOf(id wire.NodeID, now time.Duration) wire.Mood {
	if id == n.cfg.ID {
		return n.hosting.Mood()
	}
	if said, fresh := n.health.Peer(id).Said(now); fresh {
		return said.Mood
	}
	return wire.Content
}

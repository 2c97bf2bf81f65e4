package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// A node has hundreds of shards, and at any moment most have nothing to do. Those sleep, and the node's
// ticks and turns visit only the others. A shard wakes when it is touched, when a heartbeat has news for
// it or stays away (package replica), when a chore comes due, and when the node's circumstances change.
// Reads wake nothing.

const (
	// longestSleep bounds the harm of a wake-up that is missed.
	longestSleep = time.Minute
	// Chores go by the agreed time, so their alarms are set anew once that has moved this far against the node's own.
	clockSlip = replica.BeatEvery
)

type sleep struct {
	sleepers replica.Sleepers
	awake    []*group
	alarms   []time.Duration // of each of the node's groups; Never unless it sleeps
	ticked   bool            // since the last Flush

	// The circumstances, as of the last tick.
	allowed  bool
	inviting []wire.NodeID
	epoch    memory.Time // the agreed time when the node's own clock read zero
}

// atEase reports whether the node has nothing to tell its replicas at a tick.
func (n *Node) atEase(now time.Duration) bool {
	healthy := n.health.Well() && !n.health.Recovering(now) && !n.reach.cutOff && n.syncer.SyncingFor(now) < replica.SlowSync
	return healthy && n.space.AtEase(n.peers.neighbours) && n.leaveBy == 0 && n.clock.Present(now) != 0
}

// wakeForTick comes before the tick's work on the groups.
func (n *Node) wakeForTick(now time.Duration) {
	z := &n.sleep
	z.ticked, z.allowed = true, n.atEase(now)
	epoch, inviting := n.clock.Present(now).Add(-now), n.inviting(now)
	if !z.allowed || epoch.Sub(z.epoch).Abs() > clockSlip || !slices.Equal(inviting, z.inviting) {
		z.epoch, z.inviting = epoch, inviting
		n.wakeAll()
	}
	z.sleepers.Tick(now)
	for i, at := range z.alarms {
		if at <= now {
			n.groups[i].replica.Wake()
		}
	}
}

// inviting returns the nodes that ask for leaders.
func (n *Node) inviting(now time.Duration) (ids []wire.NodeID) {
	for _, id := range append(slices.Clip(n.peers.neighbours), n.cfg.ID) {
		if n.moodOf(id, now) == wire.Inviting {
			ids = append(ids, id)
		}
	}
	return ids
}

func (n *Node) wakeAll() {
	if len(n.sleep.awake) == len(n.groups) {
		return
	}
	for _, g := range n.groups {
		g.replica.Wake()
	}
}

// woke follows the end of the replica's sleep.
func (g *group) woke() {
	n := g.node
	i, _ := n.groupIndex(g.id)
	n.sleep.awake, n.sleep.alarms[i] = append(n.sleep.awake, g), sched.Never
	g.upkeep.Wake()
}

// lull sends shards to sleep once the work of a tick is done.
func (n *Node) lull(now time.Duration) {
	z := &n.sleep
	if !z.ticked {
		return
	}
	z.ticked = false
	if z.allowed {
		z.awake = slices.DeleteFunc(z.awake, func(g *group) bool { return g.fallsAsleep(now) })
		n.keeper.DropSleepers()
	}
}

func (g *group) fallsAsleep(now time.Duration) bool {
	s, isShard := g.machine.(*shardGroup)
	if !isShard {
		return false
	}
	until := min(s.idleUntil(now), now+longestSleep)
	if until <= now+replica.BeatEvery || !g.replica.Sleep(now, g.woke) {
		return false
	}
	i, _ := g.node.groupIndex(g.id)
	g.node.sleep.alarms[i] = until
	return true
}

// idleUntil returns when a tick will next have work for the shard, unless something wakes it.
func (s *shardGroup) idleUntil(now time.Duration) time.Duration {
	awaited := s.dirty || len(s.proposals) > 0 || len(s.waiting) > 0 || len(s.heldCalls) > 0 || s.writes.Answering() || s.gate.Stuck()
	if awaited || !s.replica.Idle(now) || !s.state.Founded() {
		return now
	}
	copies := &s.snapshots
	copying := copies.incoming != nil || len(copies.offers) > 0 || len(copies.outgoing) > 0 || len(copies.receivers) > 0
	staying := s.listed != nil && s.listed.Holds(s.node.cfg.ID) && s.listed.Move == nil && s.listed.Split == nil
	if copying || !staying || !s.space.AtEase() {
		return now
	}
	leads := s.replica.Leading()
	if leads && (s.state.NextOrder(&s.node.view.Load().Orders) != nil || !s.hasNotedReport(now)) {
		return now
	}
	return min(s.evidence.IdleUntil(leads, now), s.upkeep.IdleUntil(now))
}

// CheckSleepers fails if a shard sleeps through work. The simulator calls it whenever the loop has run dry.
func (n *Node) CheckSleepers(now time.Duration) error {
	for i, g := range n.groups {
		if g.replica.Asleep() == slices.Contains(n.sleep.awake, g) {
			return fmt.Errorf("group %d is on the wrong list of those that sleep or are awake", g.id)
		}
		s, _ := g.machine.(*shardGroup)
		wakesSoon := n.sleep.alarms[i] <= now+2*clockSlip || !n.atEase(now) || n.clock.Present(now).Add(-now).Sub(n.sleep.epoch).Abs() > clockSlip
		if g.replica.Asleep() && !wakesSoon && (s.idleUntil(now) <= now || s.upkeep.MissesSweep(now)) {
			return fmt.Errorf("shard %d sleeps, and has work", g.id)
		}
	}
	return nil
}

package node

import (
	"maps"
	"time"

	"github.com/lanternway/lethe/internal/placement"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	planEvery = time.Second
	// A new leader leaves balance alone until it has heard the shards' loads, and
	// a shard that has moved rests until its load has been measured again. Neither
	// wait is longer than that for a dead node.
	warmUpFor = 15 * time.Second
	restFor   = time.Minute
)

// A planner has the control group's leader order the moves that package placement wants.
type planner struct {
	since    time.Duration // it has been listening without a break
	lastAt   time.Duration
	dueAt    time.Duration
	running  bool
	restsTil map[wire.GroupID]time.Duration
}

func (c *controlGroup) planMoves(now time.Duration) {
	n, p := c.node, &c.planner
	if now-p.lastAt > upFor || p.restsTil == nil {
		// Silence counts only while this node was there to hear.
		p.since, p.restsTil = now, map[wire.GroupID]time.Duration{}
	}
	if p.lastAt = now; p.running || now < p.dueAt || c.state.View() == nil {
		return
	}
	p.running, p.dueAt = true, now+planEvery
	facts := c.facts(now)
	n.host.Go(func() {
		orders := placement.Plan(facts)
		n.post(func(now time.Duration) {
			for _, order := range orders {
				n.cfg.Logger.Info("ordering a move", "group", order.Group, "voters", order.Voters)
				p.restsTil[order.Group] = now + min(restFor, n.cfg.ReplaceAfter)
			}
			p.running, c.next.Moves = false, orders
		})
	})
}

// facts returns copies, for use off the loop.
func (c *controlGroup) facts(now time.Duration) placement.Facts {
	p, replaceAfter := &c.planner, c.node.cfg.ReplaceAfter
	maps.DeleteFunc(p.restsTil, func(_ wire.GroupID, until time.Duration) bool { return until <= now })
	since, heardAt, resting := p.since, maps.Clone(c.heardAt), maps.Clone(p.restsTil)
	return placement.Facts{
		Map: c.state.View().Map, ReplaceAfter: replaceAfter, Loads: maps.Clone(c.loads), Seed: c.node.random.Uint64(),
		Health: func(id wire.NodeID) (bool, time.Duration) {
			if at, heard := heardAt[id]; heard && now-at < upFor {
				return true, 0
			}
			return false, now - max(heardAt[id], since)
		},
		Rested: func(id wire.GroupID) bool { return now-since >= min(warmUpFor, replaceAfter) && resting[id] == 0 },
	}
}

package node

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/control/placement"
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
	since   time.Duration // it has been listening without a break
	lastAt  time.Duration
	dueAt   time.Duration
	running bool
	pauses  map[wire.GroupID]pause
	cuts    cuts
	trends  placement.Trends
}

// A pause says until when a shard is left alone. A new leader does not keep its
// replicas from moving, or a full node would wait on its own changes of leader.
type pause struct{ replicas, leader time.Duration }

func (c *controlGroup) planMoves(now time.Duration) {
	n, p := c.node, &c.planner
	if now-p.lastAt > upFor || p.pauses == nil {
		// Silence counts only while this node was there to hear.
		p.since, p.pauses, p.cuts, p.trends = now, map[wire.GroupID]pause{}, cuts{}, placement.Trends{}
	}
	if p.lastAt = now; p.running || now < p.dueAt || c.state.View() == nil {
		return
	}
	p.running, p.dueAt = true, now+planEvery
	facts := p.trends.Steady(c.facts(now), now)
	n.host.Go(func() {
		orders := placement.Plan(facts)
		n.loop.Post(func(now time.Duration) {
			for _, order := range orders {
				n.cfg.Logger.Info("ordering a move", "group", order.Group, "voters", order.Voters)
				next, held := p.pauses[order.Group], facts.Map.Group(order.Group).Replicas
				next.leader = now + min(restFor, n.cfg.ReplaceAfter)
				if slices.ContainsFunc(order.Voters, func(id wire.NodeID) bool { return !slices.Contains(held, id) }) {
					next.replicas = next.leader
				}
				p.pauses[order.Group] = next
			}
			p.running, c.next.Moves = false, orders
		})
	})
}

// facts returns copies for use off the loop, but for the loads, which Trends replaces.
func (c *controlGroup) facts(now time.Duration) placement.Facts {
	p, replaceAfter := &c.planner, c.node.cfg.ReplaceAfter
	maps.DeleteFunc(p.pauses, func(_ wire.GroupID, until pause) bool { return until.leader <= now })
	since, wellAt, pauses := p.since, maps.Clone(c.wellAt), maps.Clone(p.pauses)
	return placement.Facts{
		Map: c.state.View().Map, ReplaceAfter: replaceAfter, Loads: c.loads, Seed: c.node.random.Uint64(),
		Cuts: c.noteCuts(now), Aside: c.aside(now), Ailing: c.ailing(now),
		Health: func(id wire.NodeID) (bool, time.Duration) {
			if at, heard := wellAt[id]; heard && now-at < upFor {
				return true, 0
			}
			return false, now - max(wellAt[id], since)
		},
		Rested: func(id wire.GroupID) (replicas, leader bool) {
			warm := now-since >= min(warmUpFor, replaceAfter)
			return warm && pauses[id].replicas <= now, warm && pauses[id].leader <= now
		},
	}
}

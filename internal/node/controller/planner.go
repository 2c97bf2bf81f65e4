package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/control"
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

func (c *Controller) planMoves(now time.Duration) {
	p := &c.planner
	if now-p.lastAt > UpFor || p.pauses == nil {
		// Silence counts only while this node was there to hear.
		p.since, p.pauses, p.cuts, p.trends = now, map[wire.GroupID]pause{}, cuts{}, placement.Trends{}
	}
	if p.lastAt = now; p.running || now < p.dueAt || c.state.View() == nil {
		return
	}
	p.running, p.dueAt = true, now+planEvery
	facts := p.trends.Steady(c.facts(now), now)
	c.Loop.Go(func() {
		orders := placement.Plan(facts)
		c.Loop.Post(func(now time.Duration) {
			for _, order := range orders {
				c.Logger.Info("ordering a move", "group", order.Group, "voters", order.Voters)
				next, held := p.pauses[order.Group], facts.Map.Group(order.Group).Replicas
				next.leader = now + min(restFor, c.ReplaceAfter)
				if slices.ContainsFunc(order.Voters, func(id wire.NodeID) bool { return !slices.Contains(held, id) }) {
					next.replicas = next.leader
				}
				p.pauses[order.Group] = next
			}
			p.running, c.next.Moves = false, orders
		})
	})
}

// facts returns copies for use off the loop, but for the loads and leaders, which Trends replaces.
func (c *Controller) facts(now time.Duration) placement.Facts {
	p, replaceAfter := &c.planner, c.ReplaceAfter
	maps.DeleteFunc(p.pauses, func(_ wire.GroupID, until pause) bool { return until.leader <= now })
	since, wellAt, pauses := p.since, maps.Clone(c.wellAt), maps.Clone(p.pauses)
	return placement.Facts{
		Map: c.state.View().Map, ReplaceAfter: replaceAfter, Loads: c.loads, Leaders: c.leaders, Planner: c.Self, Seed: c.Random.Uint64(),
		Cuts: c.noteCuts(now), Aside: c.aside(now), Behind: c.behind(now), Evicted: c.state.Evicted(), NewLeader: now-since < UpFor,
		Ailing: c.troubled(wire.Troubles.Ails, now), Full: c.troubled(func(t wire.Troubles) bool { return t.DiskFull }, now),
		Health: func(id wire.NodeID) (bool, time.Duration) {
			if at, heard := wellAt[id]; heard && now-at < UpFor {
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

// orderSplits has the control group's leader act on the loads that it has heard.
func (c *Controller) orderSplits(now time.Duration) {
	if view := c.state.View(); view != nil && now >= c.splitAt {
		c.splitAt = now + c.MeasureEvery
		// A voter that misses a split may need a snapshot of each half.
		waits := func(s *wire.Shard) bool {
			lags := func(id wire.NodeID) bool { return !c.up(id, now) || slices.Contains(c.reports[id].Behind, s.ID) }
			return c.loads[s.ID].Bytes < 2*c.ShardBytes && slices.ContainsFunc(s.Replicas, lags)
		}
		for _, call := range control.DueSplits(view.Map, c.loads, waits) {
			c.Call(&call, now, func(wire.Reply) {})
		}
	}
}

package controller

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/wire"
)

// Two nodes report a cut only while they share a group. So one that has cost a newcomer
// its place is remembered for this long, or the plan could go back and forth between two such.
const rememberCutFor = 5 * time.Minute

// cuts are the links that the control group's leader has heard of as broken.
type cuts map[placement.Link]cut

type cut struct{ since, lastAt time.Duration }

// noteCuts takes in the latest reports, and returns how long each cut has lasted.
func (c *Controller) noteCuts(now time.Duration) map[placement.Link]time.Duration {
	known := c.planner.cuts
	for id := range c.reports {
		for _, other := range c.unreachedBy(id, now) {
			if !c.up(id, now) || !c.up(other, now) {
				continue
			}
			link, since := placement.Between(id, other), now
			if earlier, ok := known[link]; ok {
				since = earlier.since
			}
			known[link] = cut{since, now}
		}
	}
	known.forgetMended(c.state.View().Map, now)
	lasted := map[placement.Link]time.Duration{}
	for link, cut := range known {
		span, ago := cut.lastAt-cut.since, now-cut.lastAt
		if ago <= UpFor || span >= placement.GiveUpAfter && ago <= rememberCutFor {
			lasted[link] = span
		} else {
			delete(known, link)
		}
	}
	return lasted
}

// aside returns the nodes that are heard, and whose disks work, but that this leader's answers miss.
func (c *Controller) aside(now time.Duration) (nodes []wire.NodeID) {
	for _, m := range c.state.View().Map.Members {
		if c.up(m.ID, now) && !c.reports[m.ID].DiskStalled && slices.Contains(c.unreachedBy(m.ID, now), c.Self) {
			nodes = append(nodes, m.ID)
		}
	}
	return nodes
}

// forgetMended drops the cuts that would still be reported if they had lasted.
func (known cuts) forgetMended(cluster *wire.Map, now time.Duration) {
	if len(known) == 0 {
		return
	}
	for group := range cluster.Groups {
		for i, a := range group.Replicas {
			for _, b := range group.Replicas[:i] {
				if link := placement.Between(a, b); now-known[link].lastAt > UpFor {
					delete(known, link)
				}
			}
		}
	}
}

package controller

import (
	"fmt"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// maxLag is how far a continuous target may be behind before that is a problem.
const maxLag = 10 * time.Second

// coverage is how far a continuous target has each shard's writes. It changes every second, so it is not logged.
type coverage struct {
	stream, adoptions uint64                         // of the target that it speaks of
	heard             map[wire.GroupID]wire.Coverage // the latest
	until             map[wire.GroupID]memory.Time
	whole             memory.Time // that all shards have reached, at least
}

func (c *Controller) covered() *coverage {
	if order := &c.state.View().Orders.Backup; c.coverage.until == nil || order.Stream.ID != c.coverage.stream || order.Adoptions != c.coverage.adoptions {
		c.coverage = coverage{stream: order.Stream.ID, adoptions: order.Adoptions, heard: map[wire.GroupID]wire.Coverage{}, until: map[wire.GroupID]memory.Time{}}
	}
	return &c.coverage
}

// noteCoverage does not let a shard that has split speak for its child, which the map may lack.
func (c *Controller) noteCoverage(all []wire.Coverage) {
	view := c.state.View()
	for _, heard := range all {
		if listed := view.Map.ShardAt(heard.Range.First); heard.Step == view.Orders.Backup.Step && listed.ID == heard.Shard && listed.Range == heard.Range {
			c.covered().heard[heard.Shard] = heard
			c.covered().count(heard.Shard, c.state.NewestBackup())
		}
	}
}

// count takes a shard's word once its increments join up with the backup that a restore would take.
func (c *coverage) count(shard wire.GroupID, newest memory.Time) {
	if heard := c.heard[shard]; heard.Base != 0 && heard.Base <= newest {
		c.until[shard] = max(c.until[shard], heard.Until)
	}
}

// withCoverage adds to a status, which may be nil, how far the increments take a restore.
func (c *Controller) withCoverage(status *wire.Backups, now time.Duration) *wire.Backups {
	if status == nil || status.RestorableUntil == nil || !status.Target.IsContinuous() {
		return status
	}
	covered, shards := c.covered(), c.state.View().Map.Shards
	last := shards[0].ID
	for _, shard := range shards {
		if covered.count(shard.ID, *status.RestorableUntil); covered.until[shard.ID] < covered.until[last] {
			last = shard.ID
		}
	}
	covered.whole = max(covered.whole, covered.until[last], *status.RestorableUntil)
	status.RestorableUntil = new(covered.whole)
	if lag := c.group.Present(now).Sub(covered.whole); status.Problem == nil && lag > maxLag && now-c.planner.since > maxLag {
		status.Problem = new(fmt.Sprintf("a restore may lack the last %v of writes, as those of shard %d have not reached the target", lag.Round(time.Second), last))
	}
	return status
}

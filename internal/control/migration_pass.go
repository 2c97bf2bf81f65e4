package control

import (
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/wire"
)

// A Pass is how far the shards have come with a step of a migration.
type Pass struct {
	Migration string
	Step      uint64
	Phase     wire.Phase
	Done      float64 // from 0 to 1
	Rows      uint64  // if the phase counts them
}

// Pass returns the one that is under way, if any.
func (m *Machine) Pass() (_ Pass, underWay bool) {
	g := m.latest()
	if g == nil || g.Finished || g.Order.Phase == wire.Abandon || floor.Everywhere(m.shards, g.done) {
		return Pass{}, false
	}
	pass, counts := Pass{Migration: g.Order.Name, Step: g.Order.Step, Phase: g.Order.Phase}, m.counts(g)
	for i := range m.shards {
		if shard := &m.shards[i]; g.began(shard) {
			if pass.Done += placesCovered(shard); pass.Phase == wire.Check {
				pass.Rows += shard.Migration.Covered.Rows
			}
		}
	}
	// Where their number is known, rows are the better measure, since one place may have millions.
	var all uint64
	switch pass.Phase {
	case wire.Move:
		pass.Rows, all = counts.Moved, counts.ToMove
	case wire.Restore:
		pass.Rows, all = counts.Undone(), counts.Moved
	default:
	}
	if pass.Rows < all {
		pass.Done = float64(pass.Rows) / float64(all)
	}
	return pass, true
}

// placesCovered returns the part of all places that a shard has behind it.
func placesCovered(shard *wire.ShardReport) float64 {
	first, end := float64(shard.Range.First), float64(shard.Range.Last)+1
	if !shard.Migration.Done {
		end = min(max(float64(shard.Migration.Covered.Point), first), end)
	}
	return (end - first) / (1 << 32)
}

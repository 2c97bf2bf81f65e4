package node

import (
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// This file is a shard as the node's packages see it.

// State returns the loop's.
func (s *shardGroup) State() *shard.State { return s.state }

// Shown returns the state that reads see, on any goroutine.
func (s *shardGroup) Shown() *shard.State { return s.reads.State() }

// TookOver is when this node last began to lead.
func (g *group) TookOver() time.Duration { return g.tookOver }

// Stop ends the node if err is not nil.
func (g *group) Stop(err error) { g.node.stop(err) }

// Read runs f on a snapshot of the keys.
func (g *group) Read(f func(kv.Reader) error) error { return g.node.read(f) }

// Chore implements evidence.Shard.
func (s *shardGroup) Chore(e *wire.Entry, now time.Duration, busy *bool, over func()) {
	s.chore(e, now, busy, func(*applied) { over() })
}

// AtTarget implements evidence.Shard.
func (s *shardGroup) AtTarget(work func(backup.Bucket) error, done func(err error, now time.Duration)) {
	s.node.atTarget(s.state.Journal().Stream.Location, s.state.TargetIdentity(), work, done)
}

// ShipperOf implements evidence.Shard.
func (s *shardGroup) ShipperOf(id wire.GroupID) *evidence.Shipper {
	if other := (*s.node.shards.Load())[id]; other != nil {
		return other.evidence
	}
	return nil
}

package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// This file is a shard as the node's packages see it.

// State returns the loop's.
func (s *shardGroup) State() *shard.State { return s.state }

// Shown returns the state that reads see, on any goroutine.
func (s *shardGroup) Shown() *shard.State { return s.reads.State() }

// Present implements evidence.Shard.
func (g *group) Present() memory.Time { return g.node.clock.Present(g.node.host.Elapsed()) }

// TookOver is when this node last began to lead.
func (g *group) TookOver() time.Duration { return g.tookOver }

// WritesLate implements evidence.Shard.
func (g *group) WritesLate(now time.Duration) string { return g.upkeep.WritesLate(now) }

// AwaitedWrites implements evidence.Shard.
func (g *group) AwaitedWrites(s *backup.Shipment) memory.Time { return g.upkeep.AwaitedWrites(s) }

// Expedite implements evidence.Shard.
func (g *group) Expedite(upTo memory.Time, then func()) { g.upkeep.Expedite(upTo, then) }

// Outvoted implements evidence.Shard.
func (g *group) Outvoted() { g.node.suspectClone() }

// Stop ends the node if err is not nil.
func (g *group) Stop(err error) { g.node.stop(err) }

// Read runs f on a snapshot of the keys.
func (g *group) Read(f func(kv.Reader) error) error { return g.node.read(f) }

// ReadRows implements evidence.Shard.
func (s *shardGroup) ReadRows(f func(packed.Reader) error) error {
	snapshot := s.node.store.SnapshotOfRange(s.state.Range())
	err := f(snapshot)
	return cmp.Or(snapshot.Close(), err)
}

// Random implements evidence.Shard.
func (g *group) Random(b []byte) { g.node.host.Random(b) }

// Chore implements evidence.Shard.
func (s *shardGroup) Chore(e *wire.Entry, now time.Duration, busy *bool, over func()) {
	s.chore(e, now, busy, func(*applied) { over() })
}

// AtTarget implements evidence.Shard.
func (s *shardGroup) AtAnyTarget(work func(backup.Bucket) error, done func(err error, now time.Duration)) {
	keys := s.state.TargetIdentity()
	keys.Inode, keys.Born = 0, 0
	s.node.atTarget(s.state.Journal().Stream.Location, keys, work, done)
}

func (s *shardGroup) AtTarget(work func(backup.Bucket) error, done func(err error, now time.Duration)) {
	s.node.atTarget(s.state.Journal().Stream.Location, s.state.TargetIdentity(), work, done)
}

// Roster implements evidence.Shard.
func (s *shardGroup) Roster() *wire.Roster { return &s.replica.Roster }

// Outsiders implements evidence.Shard.
func (s *shardGroup) Outsiders() (ids []wire.NodeID) {
	for _, m := range s.node.knownMap().Members {
		if !m.Lost && m.ID != s.node.cfg.ID && !s.replica.Votes(m.ID) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Tell implements evidence.Shard.
func (s *shardGroup) Tell(to wire.NodeID, topic wire.Topic, said *wire.Sighting) {
	s.node.send(to, topic, s.id, said)
}

// ShipperOf implements evidence.Shard.
func (s *shardGroup) ShipperOf(id wire.GroupID) *evidence.Shipper {
	if other := (*s.node.shards.Load())[id]; other != nil {
		return other.evidence
	}
	return nil
}

// Tenure implements write.Log.
func (g *group) Tenure() (term uint64, since time.Duration) { return g.term, g.tookOver }

// OldestProposal implements upkeep.Shard.
func (g *group) OldestProposal() memory.Time {
	for i := range g.proposals {
		if at := g.proposals[i].time; at != 0 { // a digest has none
			return at
		}
	}
	return memory.LastTime
}

// Route implements write.Log.
func (s *shardGroup) Route(place memory.Hash, now time.Duration) *wire.Response {
	s.noteTerm(now)
	switch moved := s.state.GaveAway(place); {
	case !s.replica.Leading():
		return s.Redirection()
	case !s.state.Founded():
		return wire.Refusal(errUnfounded)
	case moved != nil:
		// Applying it would refuse it too, but leave its content in a log that its purge does not wait for.
		return moved
	case s.mayBeGivingAway(place):
		return wire.Refusal(errUnsettled)
	}
	return nil
}

// Redirection implements write.Log.
func (g *group) Redirection() *wire.Response {
	return &wire.Response{Err: errNotLeader, Leader: g.replica.Leader(g.node.host.Elapsed())}
}

// Propose implements write.Log.
func (g *group) Propose(e *wire.Entry, now time.Duration, p write.Proposer) bool {
	return g.propose(e, now, proposal{write: p, plain: !p.Reads()})
}

// AwaitLast implements write.Log.
func (g *group) AwaitLast(among func(wire.EntryKind) bool, then func()) (found bool) {
	for i := range slices.Backward(g.proposals) {
		if p := &g.proposals[i]; among(p.kind) {
			done := p.done
			p.done = func(result *applied) {
				if done != nil {
					done(result)
				}
				then()
			}
			return true
		}
	}
	return false
}

// Confirm implements write.Log.
func (g *group) Confirm(arrived time.Duration, done func(leads bool)) { g.confirm(arrived, done) }

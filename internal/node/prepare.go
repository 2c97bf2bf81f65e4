package node

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// An entry that reads rows is first evaluated in memory. If that lacks anything, it is
// evaluated off the loop, and only its own shard's later entries wait. So is it with a write
// while write-back is behind. Either way the loop just commits the result.
const (
	// So many of the writes that follow are read for meanwhile, or a shard would have only one
	// read at the disk at a time.
	aheadEntries = 16
	aheadBytes   = 64 << 10
	// Each round of those takes a turn of the loop. No caller waits for a follower's, so its rounds are
	// longer, in as many tasks. It can then catch up however long the turns of a busy node are.
	followerAhead = 16
	// After this long the loop waits too, so that a node whose disk hangs loses its leases.
	maxPreparation = 10 * replica.BeatEvery
)

// An evaluation is an entry's effects, yet to be committed.
type evaluation struct {
	index uint64
	batch packed.Batch
	next  *shard.State
	shard.Outcome
	err  error
	took time.Duration // for a batch of background work
}

func (n *Node) evaluate(state *shard.State, b packed.Batch, index uint64, e *wire.Entry) (result evaluation) {
	if n.cfg.AlwaysLooks {
		e.Fresh = nil
	}
	result = evaluation{index: index, batch: b}
	if e.Kind == wire.SweepEntry || e.Kind == wire.MigrateEntry {
		began := n.host.Elapsed()
		defer func() { result.took = n.host.Elapsed() - began }()
	}
	result.next, result.Outcome, result.err = state.Apply(b, index, e)
	return result
}

// draft returns the zero evaluation if the Draft proves unsound.
func (n *Node) draft(state *shard.State, d packed.Draft, index uint64, e *wire.Entry) evaluation {
	result := n.evaluate(state, d, index, e)
	if !d.Sound() {
		result.abandon()
	}
	return result
}

// abandon leaves any read error to the entry's next evaluation.
func (v *evaluation) abandon() {
	if v.batch != nil {
		_ = discard(v.batch, nil)
	}
	*v = evaluation{}
}

// preparation is how far a shard is with its next entry.
type preparation struct {
	result      evaluation
	tasks       int    // off the loop
	warmThrough uint64 // the entries up to this index have had their reads

	waiting uint64 // the index of the last entry that had to
	since   time.Duration
}

func readsRows(raw *raftpb.Entry) (e *wire.Entry, _ bool) {
	if e = new(wire.Entry); codec.Decode(raw.GetData(), e) != nil {
		return nil, false
	}
	return e, e.Kind == wire.WriteEntry || e.Kind == wire.RenewEntry || e.Kind == wire.SweepEntry || e.Kind == wire.MigrateEntry
}

// Prepare implements replica.Env.
func (g *group) Prepare(raw *raftpb.Entry) bool {
	s, isShard := g.machine.(*shardGroup)
	if !isShard {
		return true
	}
	if g.waitsInLine() {
		return false
	}
	p := &s.preparation
	e, reads := readsRows(raw)
	if s.prepare(raw.GetIndex(), e, reads) {
		return true
	}
	now := g.node.host.Elapsed()
	if p.waiting != raw.GetIndex() {
		p.waiting, p.since = raw.GetIndex(), now
	}
	return now-p.since > maxPreparation
}

func (s *shardGroup) prepare(index uint64, e *wire.Entry, reads bool) (ready bool) {
	p := &s.preparation
	switch {
	case p.tasks > 0 && index > p.warmThrough:
		return true // the loop has overtaken them
	case p.tasks > 0:
		return false
	case !reads || p.result.index == index:
		return true
	case (e.Kind == wire.WriteEntry || e.Kind == wire.RenewEntry) && s.node.store.Crowded():
		s.node.writer.awaitedBy(s.group)
		return false
	case index <= p.warmThrough:
		return true
	}
	if p.result = s.node.draft(s.state, s.node.store.DraftInMemory(), index, e); p.result.index == index {
		return true
	}
	s.draftOffLoop(index, e)
	if e.Kind == wire.WriteEntry && !s.copiesValues(e) {
		s.readAhead(index + 1)
	}
	return false
}

// readAhead drafts writes only for what that leaves in the caches.
func (s *shardGroup) readAhead(first uint64) {
	n, p, log, times := s.node, &s.preparation, s.replica.Log(), uint64(1)
	if !s.replica.Ready() {
		times = followerAhead
	}
	end := min(first+times*aheadEntries, log.Last().Index+1)
	if first == end {
		return
	}
	type write struct {
		index uint64
		*wire.Entry
	}
	var cold []write
	entries, _ := log.Entries(first, end, times*aheadBytes) // they follow the applied one, so the log has them
	for _, raw := range entries {
		e, reads := readsRows(raw)
		if !reads || e.Kind != wire.WriteEntry || raw.GetType() != raftpb.EntryNormal || len(e.Body) > aheadBytes || s.copiesValues(e) {
			break
		}
		result := n.draft(s.state, n.store.DraftInMemory(), raw.GetIndex(), e)
		if result.batch == nil {
			cold, p.warmThrough = append(cold, write{raw.GetIndex(), e}), raw.GetIndex()
		}
		result.abandon()
	}
	state := s.state
	for part := range slices.Chunk(cold, (len(cold)-1)/aheadEntries+1) {
		p.tasks++
		n.host.Go(func() {
			for _, w := range part {
				result := n.draft(state, n.store.DraftOffLoop(), w.index, w.Entry)
				result.abandon()
			}
			n.loop.Post(func(time.Duration) { s.endTask() })
		})
	}
}

func (s *shardGroup) endTask() {
	if s.preparation.tasks--; s.preparation.tasks == 0 {
		s.touch()
	}
}

func (s *shardGroup) draftOffLoop(index uint64, e *wire.Entry) {
	n, p, state := s.node, &s.preparation, s.state
	p.tasks, p.warmThrough = p.tasks+1, index
	n.host.Go(func() {
		result := n.draft(state, n.store.DraftOffLoop(), index, e)
		n.loop.Post(func(time.Duration) {
			if s.state == state {
				p.result = result
			} else {
				result.abandon()
			}
			s.endTask()
		})
	})
}

// copiesValues is true of touches below store floor 5, whose drafts may each hold megabytes.
func (s *shardGroup) copiesValues(e *wire.Entry) bool {
	var req wire.Request
	return s.state.StoreFence() < memory.PlainVersion && codec.Decode(e.Body, &req) == nil && s.state.Rewritten(&req) > 0
}

// evaluated returns what Prepare has left, or else evaluates the entry here.
func (s *shardGroup) evaluated(index uint64, e *wire.Entry) (result evaluation) {
	if result, s.preparation.result = s.preparation.result, result; result.index == index {
		return result
	}
	result.abandon()
	return s.node.evaluate(s.state, s.node.store.Batch(), index, e)
}

package node

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/node/apply"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// This file joins package apply to a shard, and hands what its entries return to their proposers.

// Prepare implements replica.Env.
func (g *group) Prepare(entries []*raftpb.Entry) bool {
	s, isShard := g.machine.(*shardGroup)
	if g.space.SitsOut() && !g.replica.Leading() {
		g.Settle()
		return false
	}
	return g.node.err == nil && (!isShard || s.applier.Prepare(entries))
}

// Settle implements replica.Env.
func (g *group) Settle() {
	if s, isShard := g.machine.(*shardGroup); isShard {
		s.applier.Settle()
	}
}

// HoldStill calls look while the store agrees with the loop's state, as a snapshot needs.
func (g *group) HoldStill(look func()) {
	if s, isShard := g.machine.(*shardGroup); isShard {
		s.applier.HoldStill(look)
	} else {
		look()
	}
}

// Tired implements replica.Env. This much takes some milliseconds.
func (g *group) Tired() bool { return g.applied >= 512 }

// Apply implements replica.Env.
func (g *group) Apply(raw *raftpb.Entry, mark func(kv.Batch)) (err error) {
	kind, id := wire.PeekEntry(raw.GetData())
	waiting, ours := g.takeProposal(raw.GetTerm(), id)
	if waiting.write != nil {
		waiting.write.Before()
	}

	var result applied
	// A new leader's first entry is empty.
	if len(raw.GetData()) == 0 || kind == wire.DigestEntry || kind == wire.RosterEntry && g.id == wire.ControlGroup {
		b := g.node.store.Batch()
		mark(b)
		err = b.Commit()
	} else {
		result, err = g.machine.apply(raw, mark)
	}
	if err != nil {
		return err
	}
	if g.applied += 1 + result.Rows; kind == wire.DigestEntry {
		g.upkeep.StartDigest(raw.GetIndex())
	}
	if ours {
		waiting.end(new(result))
	}
	return nil
}

func (g *group) takeProposal(term, id uint64) (p proposal, ours bool) {
	if len(g.proposals) == 0 || g.proposals[0].id != id || term != g.term {
		return p, false
	}
	p, g.proposals[0] = g.proposals[0], proposal{}
	g.proposals = g.proposals[1:]
	return p, true
}

func (s *shardGroup) apply(raw *raftpb.Entry, mark func(kv.Batch)) (applied, error) {
	b, next, result, err := s.applier.Evaluate(raw)
	if err != nil {
		return applied{}, discard(b, err)
	}
	mark(b)
	if s.noteApplied(&result); result.Child != nil {
		return applied{Outcome: result.Outcome}, s.divide(b, next, result.Child)
	}
	err = s.adopt(next, b.Commit)
	if kind, _ := wire.PeekEntry(raw.GetData()); kind == wire.FenceEntry || kind == wire.PolicyEntry || kind == wire.KeysEntry {
		s.rulesChangedAt = s.node.host.Elapsed()
	}
	if err == nil {
		err = s.replica.Log().TrimThrough(result.Trim)
	}
	return applied{Outcome: result.Outcome, took: result.Took}, err
}

func (s *shardGroup) noteApplied(result *apply.Result) {
	n := s.node
	n.space.NoteTaken(result.Carried, result.Uncarried, n.turnAt)
	if s.term != 0 {
		n.space.NoteLogged(result.Uncarried)
	}
	if n.rest.resting = false; result.ErasedOwner || result.ErasedNamespace {
		n.eraseAges.applied(ownerErase{result.Response.Place, result.Response.Results[0].ExpiresAt}, n.host.Elapsed())
		if s.term != 0 && result.ErasedOwner {
			n.loop.Post(s.announceErase)
		}
	}
}

// Applied implements apply.Machine.
func (s *shardGroup) Applied(next *shard.State, results []apply.Result) {
	s.adopted(next)
	s.replica.NoteApplied(len(results))
	if !s.replica.Leading() {
		s.node.delays.followed += uint64(len(results))
	}
	for i := range results {
		result := &results[i]
		s.noteApplied(result)
		if p, ours := s.takeProposal(result.Term, result.Proposal); ours {
			p.write.Applied(&result.Outcome)
		}
	}
}

// Watched implements apply.Machine.
func (s *shardGroup) Watched(term, id uint64) bool {
	if term != s.term || len(s.proposals) == 0 {
		return false
	}
	i := id - s.proposals[0].id
	return i >= uint64(len(s.proposals)) || !s.proposals[i].plain
}

// Leads implements apply.Machine.
func (s *shardGroup) Leads() bool { return s.replica.Leading() }

// Crowded implements apply.Machine.
func (s *shardGroup) Crowded() bool {
	crowded := s.node.store.Crowded()
	if crowded {
		s.node.writer.NotifyOfRoom(s.group)
	}
	return crowded
}

// Show implements apply.Machine.
func (s *shardGroup) Show(next *shard.State, commit func() error) error {
	return s.reads.Commit(next, commit)
}

// Wake implements apply.Machine.
func (s *shardGroup) Wake() { s.touch() }

// Preload implements replica.Env.
func (g *group) Preload(lo, hi uint64, done func()) {
	n := g.node
	n.host.Go(func() {
		err := n.keys.ReadEntries(g.id, lo, hi, func([]byte) error { return nil })
		n.loop.Post(func(time.Duration) {
			n.stop(err)
			done()
		})
	})
}

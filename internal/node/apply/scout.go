package apply

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A job would have only one read at the disk at a time. So beside one that is cold, scouts
// evaluate the writes that follow, only for what that leaves in the caches. They end with their job.
const (
	maxScouts      = 16
	maxScoutedSize = 16 << 10 // to evaluate more twice, as of an import, costs more than the reads that it spares
	// A job that took longer for each entry may have waited for the disk, so the next one checks.
	slowEntry = 40 * time.Microsecond
)

// scoutBehind takes the entries that have come since the last call, if the job is cold.
func (s *Shard) scoutBehind(j *job, entries []*raftpb.Entry) {
	if first, last := entries[0].GetIndex(), entries[len(entries)-1].GetIndex(); j.scouted != 0 && !j.over {
		s.scout(j, s.machine.State(), entries[j.scouted+1-first:])
		j.scouted = last
	}
}

// scout may be called from any goroutine.
func (s *Shard) scout(j *job, state *shard.State, entries []*raftpb.Entry) {
	p, free := s.pool, maxScouts-int(j.scouts.Load())
	if free <= 0 || len(entries) == 0 {
		return
	}
	for part := range slices.Chunk(slices.Clone(entries), (len(entries)-1)/free+1) {
		j.scouts.Add(1)
		p.Loop.Go(func() {
			defer j.scouts.Add(-1)
			for _, raw := range part {
				if j.cancelled.Load() {
					return
				}
				b := j.view(p.Store.Batch(), new(pulse))
				p.try(state, b, raw)
				_ = b.Discard() // the job will meet the same error
			}
		})
	}
}

// warm reports whether memory has all that an entry needs.
func (p *Pool) warm(j *job, state *shard.State, raw *raftpb.Entry) bool {
	draft := p.Store.DraftInMemory()
	p.try(state, j.view(draft, new(pulse)), raw)
	sound := draft.Sound()
	return draft.Discard() == nil && sound
}

func (p *Pool) try(state *shard.State, b packed.Draft, raw *raftpb.Entry) {
	var e wire.Entry
	if raw.GetType() == raftpb.EntryNormal && p.decode(raw, &e) == nil && e.Kind == wire.WriteEntry && len(e.Body) <= maxScoutedSize && !copiesValues(state, &e) {
		speculate(b, func() { state.Try(b, &e) })
	}
}

// copiesValues is true of touches below store floor 5, whose batches may each hold megabytes.
func copiesValues(state *shard.State, e *wire.Entry) bool {
	var req wire.Request
	return state.StoreFence() < memory.PlainVersion && codec.Decode(e.Body, &req) == nil && state.Rewritten(&req) > 0
}

package apply

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A job evaluates a run off the loop, and commits it there. An entry that is alone is left for the loop to commit.
type job struct {
	run
	over    bool   // and its entry waits for Evaluate
	scouted uint64 // the last entry that has had a scout, if the loop has found the job cold

	mu        sync.Mutex
	cancelled atomic.Bool
	committed bool
}

func (s *Shard) start(members []*raftpb.Entry, alone, cold bool) {
	p, j, state, entries := s.pool, new(job), s.machine.State(), slices.Clone(members)
	if s.job = j; cold {
		j.scouted = entries[0].GetIndex()
	}
	p.Loop.Go(func() {
		began := p.Loop.Now()
		if j.cancelled.Load() {
			return
		}
		if !cold && len(entries) > 1 && !p.warm(state, entries[0]) {
			s.scout(state, entries[1:])
		}
		j.evaluate(p, state, p.Store.Batch(), entries, func() bool { return !j.cancelled.Load() })
		j.results[0].Took = p.Loop.Now() - began

		// Whatever a read of these writes leads to on the loop comes after their results.
		end := func() { p.Loop.Post(func(time.Duration) { s.end(j, alone) }) }
		j.mu.Lock()
		defer j.mu.Unlock()
		switch {
		case j.cancelled.Load():
			j.abandon()
		case alone:
			end()
		default:
			j.committed = true
			j.commit(s, end)
		}
	})
}

func (s *Shard) end(j *job, alone bool) {
	switch {
	case s.job == j && alone:
		j.over = true
		s.machine.Wake()
	case s.job == j:
		s.Settle()
	case alone:
		j.abandon()
	}
}

// cancel reports whether it comes too late.
func (j *job) cancel() (committed bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.cancelled.Store(true)
	return j.committed
}

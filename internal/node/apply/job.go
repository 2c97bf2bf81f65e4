package apply

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A slow job commits what it has, well before the loop would lose patience and throw its work away.
const longestJob = patience / 5

// A job evaluates a run off the loop, and commits it there. An entry that is alone is left for the loop to commit.
//
// Where cores are short, the way to the loop and back takes many times as long as a run. Nobody
// waits for a follower's results, so its job goes on with the next runs.
type job struct {
	run
	alone, long bool
	over        bool   // and its entry waits for Evaluate
	scouted     uint64 // the last entry that has had a scout, if the loop has found the job cold

	mu        sync.Mutex
	cancelled atomic.Bool
	committed []run
}

func (s *Shard) start(j *job, members []*raftpb.Entry) {
	p, state, entries := s.pool, s.machine.State(), slices.Clone(members)
	if s.job = j; j.long {
		p.long++
	}
	follows, mayBeCold := !s.machine.Leads(), s.slow && j.scouted == 0 && len(entries) > 1
	p.Loop.Go(func() {
		began := p.Loop.Now()
		if j.cancelled.Load() {
			return
		}
		if mayBeCold && !p.warm(state, entries[0]) {
			s.scout(state, entries[1:])
		}
		goesOn := func() bool { return !j.cancelled.Load() && p.Loop.Now()-began < longestJob }
		for more := true; more; {
			j.evaluate(p, state, p.Store.Batch(), firstRun(entries), goesOn)
			j.results[0].Took = p.Loop.Now() - began
			state, entries = j.next, entries[len(j.results):]
			more = s.endRun(j, follows && len(entries) > 0 && j.err == nil && goesOn() && !p.Store.Crowded())
		}
	})
}

// endRun commits what a job has evaluated, and reports whether it is to go on with more.
func (s *Shard) endRun(j *job, more bool) bool {
	// Whatever a leader's read of these writes leads to on the loop comes after their results.
	end := func() {
		if !more {
			s.pool.Loop.Post(func(time.Duration) { s.end(j) })
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	switch {
	case j.cancelled.Load():
		j.abandon()
		return false
	case j.alone:
		end()
	default:
		j.commit(s, end)
		j.committed, j.run = append(j.committed, j.run), run{}
	}
	return more
}

func (s *Shard) end(j *job) {
	switch {
	case s.job == j && j.alone:
		j.over = true
		s.machine.Wake()
	case s.job == j:
		s.Settle()
	case j.alone:
		j.abandon()
	}
}

func (s *Shard) takeJob() (j *job) {
	if j, s.job = s.job, nil; j.long {
		s.pool.long--
	}
	return j
}

// cancel returns the runs for which it comes too late.
func (j *job) cancel() (committed []run) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.cancelled.Store(true)
	return j.committed
}

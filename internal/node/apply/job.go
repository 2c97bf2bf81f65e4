package apply

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A slow job commits what it has, since its first entries' callers wait, and Settle would throw its work away.
const longestJob = patience / 5

// A pulse tells a job that is slow from one that hangs. Its count is odd while the job computes, and even while it reads or waits.
type pulse struct {
	count  atomic.Uint32
	felt   uint32
	feltAt time.Duration
}

func (p *pulse) beat() { p.count.Add(1) }

// lastAt returns when the loop last found that the job had computed.
func (p *pulse) lastAt(now time.Duration) time.Duration {
	if count := p.count.Load(); count != p.felt || count%2 == 1 {
		p.felt, p.feltAt = count, now
	}
	return p.feltAt
}

// A job evaluates a run off the loop, and commits it there. An entry that is alone is left for the loop to commit.
type job struct {
	run
	alone, long bool
	over        bool   // and its entry waits for Evaluate
	scouted     uint64 // the last entry that has had a scout, if the loop has found the job cold
	scouts      atomic.Int32
	pulse       pulse

	mu        sync.Mutex
	cancelled atomic.Bool // also as it commits: its shard's rows may change from then on
	committed bool
}

func (s *Shard) start(j *job, members []*raftpb.Entry) {
	p, state, entries := s.pool, s.machine.State(), slices.Clone(members)
	if s.job = j; j.long {
		p.long++
	}
	j.pulse.feltAt = p.Loop.Now()
	mayBeCold := s.slow && j.scouted == 0 && len(entries) > 1
	p.Loop.Go(func() {
		began := p.Loop.Now()
		if j.cancelled.Load() {
			return
		}
		if mayBeCold && !p.warm(j, state, entries[0]) {
			s.scout(j, state, entries[1:])
		}
		j.pulse.beat()
		j.evaluateDraft(p, state, j.view(p.Store.Batch(), &j.pulse), entries, func() bool { return !j.cancelled.Load() && p.Loop.Now()-began < longestJob })
		j.pulse.beat()
		if len(j.results) > 0 {
			j.results[0].Took = p.Loop.Now() - began
		}

		// Whatever a read of these writes leads to on the loop comes after their results.
		end := func() { p.Loop.Post(func(time.Duration) { s.end(j) }) }
		j.mu.Lock()
		defer j.mu.Unlock()
		switch {
		case j.cancelled.Load():
			j.abandon()
		case j.alone:
			end()
		default:
			j.committed = !j.cancelled.Swap(true)
			j.commit(s, end)
		}
	})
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

// beforeCommit calls f, unless it is too late for that.
func (j *job) beforeCommit(f func()) (called bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !j.committed {
		f()
	}
	return !j.committed
}

// cancel reports whether it comes too late.
func (j *job) cancel() (committed bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.cancelled.Store(true)
	return j.committed
}

// Package apply decides where a shard's committed entries are evaluated.
//
// Writes that follow each other form a run, which has one batch and one commit. A short run
// is applied on the node's loop, so a node that is not busy wakes no thread. A long one is a job
// on another goroutine, and so is whatever needs the disk. A shard has one job at a time, and
// only its own later entries wait for that.
package apply

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// LongRun is the usual weight from which a job is cheaper than the loop's time. The short runs of one turn add up.
	LongRun = 16
	// After so long a wait the loop does the work itself, so that a node whose disk hangs loses its leases.
	// It leaves a job that is only slow to finish, or the node's other groups would wait too.
	patience = 10 * replica.BeatEvery
)

// A Pool is what all of a node's shards share.
type Pool struct {
	Loop    sched.Loop
	Store   *packed.Store
	LongRun int
	// Jobs bounds those of followers, which may all be far behind at once. A leader's are bounded by what it admits.
	Jobs int
	// AlwaysLooks takes no leader's word for what an entry will find.
	AlwaysLooks bool

	spent   int      // on the loop, in this turn
	long    int      // jobs under way whose runs are long by themselves
	running int      // followers' jobs
	line    []*Shard // that wait to have one
}

// BeginTurn comes before each turn of the loop.
func (p *Pool) BeginTurn() { p.spent = 0 }

// A Machine is the replica whose entries a Shard applies.
type Machine interface {
	State() *shard.State
	Leads() bool
	// Watched reports whether an entry's proposer must see the state just before it, or just after.
	Watched(term, proposal uint64) bool
	// Crowded reports whether writes must wait for write-back, and then sees to a later Wake.
	Crowded() bool
	// Show makes a commit and its state one step for reads. It may be called from any goroutine.
	Show(next *shard.State, commit func() error) error
	// Applied follows the commit of a run. The results are only lent.
	Applied(next *shard.State, results []Result)
	// Wake has Prepare called again.
	Wake()
	// Stop ends the node if err is not nil.
	Stop(err error)
}

// A Shard is how far one replica is with its next entries. It belongs to the loop.
type Shard struct {
	pool    *Pool
	machine Machine
	mark    raftlog.Mark

	short    run  // the one on the loop
	job      *job // or nil
	inLine   bool
	hasPlace bool // among the pool's running jobs
	slow     bool // its last job was

	waiting uint64 // the index of the last entry that had to wait for write-back
	since   time.Duration
}

// NewShard returns that of a group.
func (p *Pool) NewShard(id wire.GroupID, m Machine) *Shard {
	return &Shard{pool: p, machine: m, mark: raftlog.NewMark(id)}
}

// Prepare takes the committed entries. If the first ones are a run, it applies them, now or in a job.
// It reports true if the caller is to apply the first entry now, with Evaluate.
func (s *Shard) Prepare(entries []*raftpb.Entry) (ready bool) {
	ready, forPlace := s.prepare(entries)
	s.queue(forPlace)
	if s.job == nil || s.job.over {
		s.leave()
		return ready
	}
	now := s.pool.Loop.Now()
	return now-s.job.pulse.lastAt(now) > patience && !s.Settle()
}

func (s *Shard) prepare(entries []*raftpb.Entry) (ready, forPlace bool) {
	if j := s.job; j != nil {
		s.scoutBehind(j, entries)
		return j.over, false
	}
	kind, _ := wire.PeekEntry(entries[0].GetData())
	background := kind == wire.SweepEntry || kind == wire.MigrateEntry
	writes := kind == wire.WriteEntry || kind == wire.RenewEntry || kind == wire.RefusalEntry
	switch {
	case !writes && !background: // it reads no rows
		return true, false
	case writes && s.machine.Crowded():
		if s.crowdedFor(entries[0]) <= patience {
			return false, false
		}
		entries = entries[:1]
	}

	members, alone := s.gather(entries)
	p, weight := s.pool, weigh(members)
	// A batch that reads has its caller and its shard waiting for it alone, so it is worth no job unless it is long itself.
	busy := !alone && (p.long > 0 || p.spent+weight >= p.LongRun)
	switch long := weight >= p.LongRun; {
	case long || busy || background:
		if !s.enter() {
			return false, true
		}
		s.start(&job{alone: alone, long: long}, members)
	case s.tryInMemory(members, alone):
		p.spent += weight
		return alone, false
	default:
		s.start(&job{alone: alone, scouted: members[0].GetIndex()}, members)
		s.scoutBehind(s.job, entries)
	}
	return false, false
}

// crowdedFor returns how long an entry has waited for write-back.
func (s *Shard) crowdedFor(raw *raftpb.Entry) time.Duration {
	now := s.pool.Loop.Now()
	if s.waiting != raw.GetIndex() {
		s.waiting, s.since = raw.GetIndex(), now
	}
	return now - s.since
}

// gather returns the run that the entries begin with, or else only the first.
func (s *Shard) gather(entries []*raftpb.Entry) (members []*raftpb.Entry, alone bool) {
	entries = entries[:min(len(entries), runRows)]
	for i, raw := range entries {
		kind, proposal := wire.PeekEntry(raw.GetData())
		joins := kind == wire.WriteEntry || kind == wire.RenewEntry || kind == wire.RefusalEntry || kind == wire.TimeEntry
		if raw.GetType() != raftpb.EntryNormal || !joins || s.machine.Watched(raw.GetTerm(), proposal) {
			return entries[:max(i, 1)], i == 0
		}
	}
	return entries, false
}

// An entry weighs one, and one more for each rowBytes of its size.
const rowBytes = 1 << 10

func weigh(entries []*raftpb.Entry) (weight int) {
	for _, raw := range entries {
		weight += 1 + len(raw.GetData())/rowBytes
	}
	return weight
}

// tryInMemory evaluates entries on the loop, unless they need the disk.
func (s *Shard) tryInMemory(members []*raftpb.Entry, alone bool) bool {
	r, draft := &s.short, s.pool.Store.DraftInMemory()
	r.evaluateDraft(s.pool, s.machine.State(), draft, members, draft.Sound)
	if !draft.Sound() {
		r.abandon()
		return false
	}
	if !alone {
		r.commit(s, func() {})
		s.finish(r)
	}
	return true
}

func (s *Shard) finish(r *run) {
	if s.machine.Stop(r.err); r.err == nil {
		s.machine.Applied(r.next, r.results)
	}
	r.abandon()
}

// Evaluate returns an entry's effects, for the caller to commit: those that Prepare has left, if any.
func (s *Shard) Evaluate(raw *raftpb.Entry) (_ packed.Batch, next *shard.State, _ Result, _ error) {
	r := &s.short
	if s.job != nil {
		j := s.takeJob()
		j.cancel() // for its scouts
		r = &j.run
	} else if r.batch == nil {
		r.evaluate(s.pool, s.machine.State(), s.pool.Store.Batch(), []*raftpb.Entry{raw}, func() bool { return false })
	}
	b := r.batch
	r.batch = nil
	defer r.abandon()
	return b, r.next, r.results[0], r.err
}

// enter reports whether the shard may have a job that keeps a core busy.
func (s *Shard) enter() bool {
	switch p := s.pool; {
	case s.hasPlace || s.machine.Leads():
	case p.running < p.Jobs:
		p.running, s.hasPlace = p.running+1, true
	default:
		return false
	}
	return true
}

// queue keeps the shard in the line for just as long as its next entry needs a place. It is woken once
// it has one, and only a shard with such an entry is sure to use that or pass it on.
func (s *Shard) queue(forPlace bool) {
	switch p := s.pool; {
	case forPlace && !s.inLine:
		p.line = append(p.line, s)
	case !forPlace && s.inLine:
		p.line = slices.DeleteFunc(p.line, func(other *Shard) bool { return other == s })
	}
	s.inLine = forPlace
}

// Idles reports whether the shard holds a place, or waits for one, with no use for it. That is a bug
// once the wakes so far have been followed up.
func (s *Shard) Idles() bool {
	return s.hasPlace && s.job == nil || s.inLine && s.pool.running < s.pool.Jobs
}

// leave passes the shard's place on.
func (s *Shard) leave() {
	switch p := s.pool; {
	case !s.hasPlace:
	case len(p.line) == 0:
		p.running, s.hasPlace = p.running-1, false
	default:
		next := p.line[0]
		p.line, s.hasPlace = slices.Delete(p.line, 0, 1), false
		next.inLine, next.hasPlace = false, true
		next.machine.Wake()
	}
}

// AtWork reports whether the shard has a job, or waits for a place to have one.
func (s *Shard) AtWork() bool { return s.job != nil || s.inLine }

// HoldStill calls look while the store holds just the entries that the machine has heard of.
// A job goes on meanwhile, short of its commit: a slow one might never end if it had to begin anew.
func (s *Shard) HoldStill(look func()) {
	if s.job == nil {
		look()
	} else if !s.job.beforeCommit(look) {
		s.Settle()
		look()
	}
}

// Settle ends the shard's job, so that the store holds just the entries that the machine has
// heard of. It waits for no more than a commit, and reports whether there was one.
func (s *Shard) Settle() (applied bool) {
	if s.inLine {
		s.queue(false)
		s.machine.Wake()
	}
	s.leave()
	if s.job == nil {
		return false
	}
	j := s.takeJob()
	s.machine.Wake()
	if applied = j.cancel(); applied {
		s.slow = j.results[0].Took > time.Duration(len(j.results))*slowEntry
		s.finish(&j.run)
	} else if j.over {
		j.abandon()
	}
	return applied
}

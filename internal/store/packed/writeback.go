package packed

import (
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// writeBack chooses what is written back next. There are three reasons:
//
//   - One owner's tail is long.
//   - The tails together, or their log, are over budget. A round then goes through all
//     owners in order, and the log is trimmed behind it.
//   - A pass goes through the owners on disk, to free the space of what is dead.
type writeBack struct {
	long     []memory.Hash
	listed   map[memory.Hash]bool // in long
	round    round
	flushTo  uint64 // the log must be trimmed up to this index
	nextKind int    // the reasons take turns
	drops    uint64 // of ranges, which void the Job under way
	ample    bool
	led      []wire.Range

	rewriting bool // long has owners of a re-key, which may have ended
	resting   bool // so they wait, unless a round takes them
}

// A round goes through the tails stripe by stripe.
type round struct {
	stripe  int
	after   *memory.Hash // the last owner that it has written back there
	entered position
	// For each stripe, the log's end when the round last entered it, once it has left it
	// again. All its changes before that are on disk.
	written [stripes]position
}

func (r *round) begin(at position) {
	for i := range r.written {
		r.written[i] = at
	}
}

// needed is where the log must be kept from.
func (r *round) needed() position { return r.written[r.stripe] }

func (w *writeBack) hurry(place memory.Hash) {
	if !w.listed[place] {
		w.listed[place], w.long = true, append(w.long, place)
	}
}

func (w *writeBack) wantsLong() bool {
	paused := w.rewriting && w.resting
	return len(w.long) > 0 && !paused
}

// followDrop sees that no Job takes those owners any more. It would delete the roots that an Arrival brings meanwhile.
func (w *writeBack) followDrop(places wire.Range) {
	w.drops++
	w.long = slices.DeleteFunc(w.long, places.Contains)
	maps.DeleteFunc(w.listed, func(place memory.Hash, _ bool) bool { return places.Contains(place) })
}

// Crowded reports whether write-back, or the store of keys, is so far behind that writes should wait.
func (s *Store) Crowded() bool {
	return s.overBudget(s.sizes.tails*3/2) || s.keys.Behind() || s.outcomes.Behind()
}

// Full reports whether it is so far behind that all commits should.
func (s *Store) Full() bool { return s.overBudget(s.sizes.tails * 2) }

// A round's log is about twice its tails, which are half grown on average.
func (s *Store) overBudget(budget int64) bool {
	return s.tails.bytes.Load() > budget || s.log.needed.Load() > 2*budget
}

// measureLog follows each change of the log or the round.
func (s *Store) measureLog() { s.log.needed.Store(s.log.end.bytes - s.writeBack.round.needed().bytes) }

func (s *Store) wantsRound() bool {
	needless := s.tails.bytes.Load() == 0 && s.log.first < s.log.end.index
	return s.overBudget(s.sizes.round) || s.log.first < s.writeBack.flushTo || needless
}

// HasJob reports whether there is anything to write back.
func (s *Store) HasJob() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.writeBack.wantsLong() || s.wantsRound() || s.wantsPass()
}

// maxJobOwners and maxJobPages keep a Job's commit short.
const (
	maxJobOwners = 64
	maxJobPages  = 32
)

// NextJob returns the Job that HasJob has reported. It must be committed before the next.
// Now gives the logged time of a place as committed so far, or any earlier one.
func (s *Store) NextJob(now func(place memory.Hash) memory.Time) *Job {
	s.lockAll()
	defer s.unlockAll()
	defer s.measureLog()
	w := &s.writeBack
	job := s.newJob(now, s.log.end.index)
	if s.numbers.handOver(s.appender.sizes) {
		s.passes.censusIn = 0 // for the weights
	}
	if !s.passes.counted {
		// The number of a missing segment must not be given out again while a root leads there.
		job.take(s.passes.collect())
		return job
	}
	for range 3 {
		switch w.nextKind = (w.nextKind + 1) % 3; {
		case w.nextKind == 0 && w.wantsLong():
			job.takeLong()
			job.ofRekey = w.rewriting
		case w.nextKind == 1 && s.wantsRound():
			job.helpers, job.ofRound = s.helpersNeeded(), true
			job.places = s.nextOfRound(job.mostOwners())
		case w.nextKind == 2 && s.wantsPass():
			job.take(s.nextPass())
		default:
			continue
		}
		break
	}
	job.freeze()
	return job
}

func (s *Store) newJob(now func(place memory.Hash) memory.Time, before uint64) *Job {
	spare := max(2*maxJobPages*s.sizes.page, int(s.sizes.tails/32))
	if s.passes.rekeying {
		spare += s.sizes.rewrittenTail() * 3 / 2
	}
	s.appender.reset(spare)
	return &Job{store: s, now: now, before: before, drops: s.writeBack.drops, led: s.writeBack.led, ample: s.writeBack.ample, newForms: s.newForms.Load()}
}

func (j *Job) mostOwners() int { return (1 + j.helpers) * maxJobOwners }

func (j *Job) takeLong() {
	j.helpers = j.store.helpersNeeded()
	long := j.store.writeBack.long
	j.places = slices.Clone(long[:min(len(long), j.mostOwners())])
}

func (j *Job) freeze() {
	for _, place := range j.places {
		j.tails = append(j.tails, j.store.tails.freeze(place))
	}
}

// nextOfRound returns no places if the round has come far enough without any.
func (s *Store) nextOfRound(most int) (places []memory.Hash) {
	r := &s.writeBack.round
	for range stripes {
		var from tail
		if r.after == nil {
			r.entered = s.log.end
		} else {
			from.place = *r.after
		}
		stripe := &s.tails.stripes[r.stripe]
		stripe.mu.RLock()
		stripe.tree.AscendGreaterOrEqual(from, func(t tail) bool {
			if r.after == nil || t.place != *r.after {
				places = append(places, t.place)
			}
			return len(places) < most
		})
		stripe.mu.RUnlock()
		if places != nil {
			break
		}
		r.written[r.stripe], r.stripe, r.after = r.entered, (r.stripe+1)%stripes, nil
	}
	return places
}

// advance takes in what a committed Job has done.
func (s *Store) advance(job *Job) {
	w := &s.writeBack
	switch {
	case job.pass != nil:
		s.advancePass(job)
	case !job.ofRound:
		for _, place := range job.written {
			delete(w.listed, place)
		}
		w.long = slices.DeleteFunc(w.long, func(place memory.Hash) bool { return !w.listed[place] })
	default:
		slices.SortFunc(job.written, memory.Hash.Compare)
		for i := 0; i < len(job.written) && job.written[i] == job.places[i]; i++ {
			w.round.after = &job.places[i]
		}
	}
	for _, place := range job.unfinished {
		w.hurry(place)
	}
	w.rewriting = s.passes.rekeying || w.rewriting && len(w.long) > 0
	s.weights.follow(job)
	s.measureLog()
}

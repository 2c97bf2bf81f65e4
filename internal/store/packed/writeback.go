package packed

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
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
	flushTo  uint64  // the log must be trimmed up to this index
	passes   []*pass // that are due, the first of which is under way
	paused   bool
	nextKind int // the reasons take turns

	counted  bool   // a census has found, since the start, that no segment is missing
	censusIn int64  // bytes, to be appended
	awaited  uint64 // the era before which retired segments hold up a Scrub
	drops    uint64 // of ranges, which void the Job under way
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

type pass struct {
	kind     passKind
	from     memory.Hash
	victims  []uint32
	thorough bool
	asked    bool // for, by Reclaim or Scrub
}

type passKind uint8

const (
	clearing passKind = iota // writes back the owners that have lapsed or hidden rows
	counting                 // is a census, which chooses victims among the segments
	moving                   // writes back the owners that have values in those
)

func (w *writeBack) hurry(place memory.Hash) {
	if !w.listed[place] {
		w.listed[place], w.long = true, append(w.long, place)
	}
}

// Reclaim starts to free the space of the owners whose rows have all lapsed, as far as they ever do.
func (s *Store) Reclaim() {
	if w := &s.writeBack; !s.Passing() {
		w.passes = append(w.passes, &pass{kind: clearing, asked: true}, &pass{kind: counting, asked: true})
	}
}

// Scrub starts the work after which no key, log or segment holds a row that is deleted,
// replaced or lapsed now. It waits for the snapshots that are open meanwhile.
func (s *Store) Scrub() {
	w := &s.writeBack
	w.flushTo = s.log.end.index
	w.passes = []*pass{{kind: clearing, thorough: true, asked: true}, {kind: counting, thorough: true, asked: true}}
}

// Passing reports whether a Reclaim or a Scrub is under way.
func (s *Store) Passing() bool {
	w := &s.writeBack
	return slices.ContainsFunc(w.passes, func(p *pass) bool { return p.asked }) || s.retired.anyBefore(w.awaited)
}

// Pause holds back the Jobs of those two, or lets them go on.
func (s *Store) Pause(paused bool) { s.writeBack.paused = paused }

func (s *Store) wantsPass() bool {
	w := &s.writeBack
	if len(w.passes) == 0 {
		return w.censusIn <= 0
	}
	return s.log.first >= w.flushTo && (!w.paused || !w.passes[0].asked)
}

// Crowded reports whether write-back, or the store of keys, is so far behind that writes should wait.
func (s *Store) Crowded() bool { return s.overBudget(s.sizes.tails*3/2) || s.keys.Behind() }

// Full reports whether it is so far behind that all commits should.
func (s *Store) Full() bool { return s.overBudget(s.sizes.tails * 2) }

// A round's log is about twice its tails, which are half grown on average.
func (s *Store) overBudget(budget int64) bool {
	return s.tails.bytes.Load() > budget || s.log.end.bytes-s.writeBack.round.needed().bytes > 2*budget
}

func (s *Store) wantsRound() bool {
	needless := s.tails.bytes.Load() == 0 && s.log.first < s.log.end.index
	return s.overBudget(s.sizes.tails) || s.log.first < s.writeBack.flushTo || needless
}

// HasJob reports whether there is anything to write back.
func (s *Store) HasJob() bool { return len(s.writeBack.long) > 0 || s.wantsRound() || s.wantsPass() }

// maxJobOwners and maxJobPages keep a Job's commit short.
const (
	maxJobOwners = 64
	maxJobPages  = 32
)

// NextJob returns the Job that HasJob has reported. It must be committed before the next.
// Now gives the logged time of a place as committed so far, or any earlier one.
func (s *Store) NextJob(now func(place memory.Hash) memory.Time) *Job {
	w := &s.writeBack
	job := &Job{store: s, now: now, before: s.log.end.index, drops: w.drops}
	if !w.counted {
		// The number of a missing segment must not be given out again while a root leads there.
		if len(w.passes) == 0 || w.passes[0].kind != counting {
			w.passes = slices.Insert(w.passes, 0, &pass{kind: counting})
		}
		job.pass, job.cursor = w.passes[0], *w.passes[0]
		return job
	}
	for range 3 {
		switch w.nextKind = (w.nextKind + 1) % 3; {
		case w.nextKind == 0 && len(w.long) > 0:
			job.places = w.firstLong()
		case w.nextKind == 1 && s.wantsRound():
			job.places, job.ofRound = s.nextOfRound(), true
		case w.nextKind == 2 && s.wantsPass():
			if len(w.passes) == 0 {
				w.passes = []*pass{{kind: counting}}
			}
			job.pass, job.cursor = w.passes[0], *w.passes[0]
		default:
			continue
		}
		break
	}
	job.freeze()
	return job
}

func (w *writeBack) firstLong() []memory.Hash {
	return slices.Clone(w.long[:min(len(w.long), maxJobOwners)])
}

func (j *Job) freeze() {
	for _, place := range j.places {
		j.tails = append(j.tails, j.store.tails.freeze(place))
	}
}

// nextOfRound returns no places if the round has come far enough without any.
func (s *Store) nextOfRound() (places []memory.Hash) {
	r := &s.writeBack.round
	for range stripes {
		var from tail
		if r.after == nil {
			r.entered = s.log.end
		} else {
			from.place = *r.after
		}
		s.tails.snapshot(r.stripe).AscendGreaterOrEqual(from, func(t tail) bool {
			if r.after == nil || t.place != *r.after {
				places = append(places, t.place)
			}
			return len(places) < maxJobOwners
		})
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
	switch done := job.places[:job.taken]; {
	case job.pass != nil:
		if *job.pass = job.cursor; job.passEnded && len(w.passes) > 0 && w.passes[0] == job.pass {
			s.endPass(job)
		}
	case !job.ofRound:
		for _, place := range done {
			delete(w.listed, place)
		}
		w.long = w.long[len(done):]
	case len(done) > 0:
		w.round.after = &done[len(done)-1]
	}
	for _, place := range job.unfinished {
		w.hurry(place)
	}
	s.weights.follow(job)
}

func (s *Store) endPass(job *Job) {
	w, ended := &s.writeBack, job.cursor
	w.passes = w.passes[1:]
	if c := job.census; c != nil {
		w.counted = true
		// The more there is to count, the more seldom it is done.
		w.censusIn = min(max(int64(s.sizes.segment), c.total/(2*livePerGarbage)), 32*int64(s.sizes.segment))
		if ended.kind, ended.victims = moving, c.victims; c.inUse {
			w.passes = slices.Insert(w.passes, 0, &ended)
			return
		}
	}
	for _, segment := range ended.victims {
		delete(s.appender.sizes, segment)
	}
	if era := s.retired.add(ended.victims); ended.thorough {
		w.awaited = era
	}
}

package packed

import "github.com/lanternway/lethe/internal/base/memory"

// A pass goes through the owners on disk, a Job at a time.
type pass struct {
	kind     passKind
	asked    bool // for, by Reclaim or Scrub
	thorough bool // for a Scrub
	victims  []uint32
	more     bool // its census found more victims than it had room for

	// It owes only what was dead when it came, or a busy owner would hold it for ever.
	began  func(place memory.Hash) memory.Time // the logged times at its first Job
	from   memory.Hash
	spared uint64 // in that owner it has done all revisions from this one up; or zero
}

type passKind uint8

const (
	clearing passKind = iota // writes back the owners that have lapsed or hidden rows
	counting                 // is a census, which chooses victims among the segments
	moving                   // writes back the owners that have values in those
)

// passes are two series of passes, which take turns. Space is freed a few segments at a time,
// and the first series never waits for the second, so neither needs much room.
//
//	collecting  counting, moving; whenever enough has been appended
//	asked       for Reclaim, clearing
//	            for Scrub, clearing, then counting and moving or wiping until no owed segment is left
type passes struct {
	collecting, asked *pass // or nil
	paused, tight     bool
	rekeying          bool
	passedOver        int // times that the asked one was, since its last Job

	counted  bool  // a census has found, since the start, that no segment is missing
	censusIn int64 // bytes, to be appended
	// The segments that had garbage when a Scrub ended its clearing, or nil before that. It is
	// set by the Scrub's first census, and loses those that are wiped.
	owed map[uint32]bool
}

// Reclaim starts to free the space of the owners whose rows have all lapsed, as far as they ever do.
func (s *Store) Reclaim() {
	if !s.Passing() {
		s.passes.asked = &pass{kind: clearing, asked: true}
	}
}

// Scrub starts the work after which no key, log or segment holds a row that is deleted,
// replaced or lapsed now. It waits for the snapshots that can read such a segment.
func (s *Store) Scrub() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writeBack.flushTo = s.log.end.index
	s.passes.asked, s.passes.owed = &pass{kind: clearing, asked: true, thorough: true}, nil
}

// Passing reports whether a Reclaim or a Scrub is under way.
func (s *Store) Passing() bool { return s.passes.asked != nil || s.retired.anyOf(s.passes.owed) }

// Tidy starts to write all tails back, and to collect the garbage of segments.
func (s *Store) Tidy() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writeBack.flushTo, s.passes.censusIn = s.log.end.index, 0
}

// Tidying reports whether any such work is left. It waits for the snapshots that can read an emptied segment.
func (s *Store) Tidying() bool {
	return s.log.first < s.writeBack.flushTo || s.passes.wantsCollecting() || len(s.retired.all()) > 0
}

// Pause holds back the Jobs of those two, or lets them go on.
func (s *Store) Pause(paused bool) { s.passes.paused = paused }

// SetTight says whether the disk is short of room. A pass copies before it frees, so on such a
// disk all passes wait while a snapshot keeps a segment that they have emptied.
func (s *Store) SetTight(tight bool) { s.passes.tight = tight }

func (s *Store) wantsPass() bool {
	return (s.passes.wantsCollecting() || s.wantsAsked()) && (!s.passes.tight || !s.retired.anyPinned())
}

func (ps *passes) wantsCollecting() bool { return ps.collecting != nil || ps.censusIn <= 0 }

func (s *Store) wantsAsked() bool {
	ps := &s.passes
	if ps.asked == nil || ps.paused || s.log.first < s.writeBack.flushTo {
		return false
	}
	// A Scrub copies no more until the segments that it has emptied are gone, and counts none that is being wiped.
	return ps.asked.kind != counting || !s.retired.anyOf(ps.owed) && !s.retired.wiping()
}

// Clearing makes garbage, and a byte of that takes several bytes of moving to free. So while
// collecting is behind, that has so many Jobs for each of clearing.
const collectingTurns = 4

// nextPass returns the one whose turn it is.
func (s *Store) nextPass() *pass {
	ps, turns := &s.passes, 1
	if !s.wantsAsked() {
		return ps.collect()
	}
	if ps.asked.kind == clearing && ps.collecting != nil && ps.collecting.more {
		turns = collectingTurns
	}
	if ps.wantsCollecting() && ps.passedOver < turns {
		ps.passedOver++
		return ps.collect()
	}
	ps.passedOver = 0
	return ps.asked
}

func (ps *passes) collect() *pass {
	if ps.collecting == nil {
		ps.collecting = &pass{kind: counting}
	}
	return ps.collecting
}

// take makes the Job the next stretch of a pass.
func (j *Job) take(p *pass) {
	if p.began == nil {
		p.began = j.now
	}
	j.pass, j.cursor, j.owed, j.rekeying = p, *p, j.store.passes.owed, j.store.passes.rekeying
	j.pins = j.store.retired.pinsOpened()
	if p.thorough && p.kind == counting {
		for _, segment := range j.store.retired.takeWiped() {
			delete(j.owed, segment)
		}
	}
}

// advancePass takes in what a committed Job of a pass has done.
func (s *Store) advancePass(job *Job) {
	switch *job.pass = job.cursor; {
	case !job.passEnded:
	case job.pass == s.passes.collecting:
		s.passes.collecting = s.afterCollecting(job)
	case job.pass == s.passes.asked: // unless a later Scrub has taken its place
		s.passes.asked = s.afterAsked(job)
	}
}

func (s *Store) afterCollecting(job *Job) *pass {
	ps := &s.passes
	if c := job.census; c != nil {
		// The more there is to count, the more seldom it is done.
		ps.counted, ps.censusIn = true, min(max(int64(s.sizes.segment), c.total/(2*livePerGarbage)), 32*int64(s.sizes.segment))
	}
	return s.nextRound(job)
}

func (s *Store) afterAsked(job *Job) *pass {
	ps := &s.passes
	switch ended := job.pass; {
	case !ended.thorough:
		ps.censusIn = 0
		return nil
	case ended.kind == clearing:
		return &pass{kind: counting, asked: true, thorough: true}
	case ps.owed == nil:
		ps.owed = job.owed
		for _, segment := range s.retired.all() {
			ps.owed[segment] = true
		}
	}
	if job.census != nil && len(job.census.wipes) > 0 {
		s.retired.addWipes(job.census.wipes)
		ps.censusIn = 0 // what is wiped is still garbage
	}
	return s.nextRound(job)
}

// nextRound retires what a census or a move has left empty, and returns the pass that follows it.
func (s *Store) nextRound(job *Job) *pass {
	ended := job.pass
	next := &pass{kind: counting, asked: ended.asked, thorough: ended.thorough}
	if c := job.census; c != nil {
		if s.retire(c.empty); len(c.victims) > 0 {
			next.kind, next.victims, next.more = moving, c.victims, c.more
			return next
		}
	}
	if s.retire(ended.victims); ended.more || job.census != nil && len(job.census.wipes) > 0 {
		return next
	}
	return nil
}

func (s *Store) retire(segments []uint32) {
	for _, segment := range segments {
		if _, inUse := s.appender.sizes[segment]; inUse { // both series may have chosen it
			delete(s.appender.sizes, segment)
			s.retired.add(segment)
		}
	}
}

package packed

import (
	"cmp"
	"sync"
)

// hands are the goroutines that write one Job's tails back. Each takes the next owner. They share
// the Job's segments, so more hands also mean fewer syncs for a byte.
type hands struct {
	working sync.RWMutex // each holds it for reading

	mu   sync.Mutex // also for the Job's results
	next int        // among its places
	over bool
}

const maxHelpers = 3

// helpersNeeded is zero until write-back has fallen behind, and in a node with little memory.
// Larger Jobs would make garbage faster than a move that takes turns with them frees it.
func (s *Store) helpersNeeded() int {
	behind := s.overBudget(s.sizes.round*9/8) || len(s.writeBack.long) > maxHelpers
	if collecting := s.passes.collecting; !behind || !s.writeBack.ample || collecting != nil && collecting.more {
		return 0
	}
	return min(int(s.sizes.tails)/(8*maxJobPages*s.sizes.page), maxHelpers)
}

// SetAmple says whether the disk has room for more garbage than Spare keeps back. Only then do Jobs get help.
func (s *Store) SetAmple(ample bool) { s.writeBack.ample = ample }

// Helpers is how many calls of Help beside Run would be of use.
func (j *Job) Helpers() int { return min(j.helpers, max(len(j.places)-1, 0)) }

// Help does a part of Run's work. It may be called at any time, on any goroutine.
func (j *Job) Help() {
	j.hands.working.RLock()
	defer j.hands.working.RUnlock()
	i, found := j.claim()
	if !found {
		return
	}
	keys := j.store.keys.Batch() // a snapshot would have the store sort in all its latest commits
	from := source{store: j.store, keys: keys, roots: latest, passing: true}
	for ; found && !from.failed(); i, found = j.claim() {
		if i%expectedAtOnce == 0 {
			j.expectTails(&from, i)
		}
		j.writeTail(new(j.folding(&from, j.places[i])), j.tails[i])
	}
	err := from.end(keys.Commit())
	j.hands.mu.Lock()
	defer j.hands.mu.Unlock()
	j.err = cmp.Or(j.err, err)
}

func (j *Job) claim() (i int, found bool) {
	h := &j.hands
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.over = h.over || h.next == len(j.places) || j.spent(); h.over {
		return 0, false
	}
	h.next++
	return h.next - 1, true
}

func (j *Job) writeTail(f *folding, tail []run) {
	f.openRoot()
	waits := f.backlogged()
	if waits { // so that the budget holds its writes back
		tail = nil
	}
	f.writeBack(tail)
	j.hands.mu.Lock()
	defer j.hands.mu.Unlock()
	if j.include(f); waits {
		j.hands.over = true
		return
	}
	if j.written = append(j.written, f.place); f.unfinished {
		j.unfinished = append(j.unfinished, f.place)
	}
}

// end waits for those that are at work, and lets no other begin.
func (h *hands) end() {
	h.working.Lock()
	defer h.working.Unlock()
	h.over = true
}

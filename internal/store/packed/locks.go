package packed

import (
	"math"
	"math/bits"
	"sync"

	"github.com/lanternway/lethe/internal/base/memory"
)

// stripeLocks make a commit to the keys and to memory one step, for snapshots. Batches of
// different shards mostly lie in different stripes, and so commit side by side.
type stripeLocks [stripes]struct {
	sync.RWMutex
	_ [40]byte // a line of the processor's cache for each
}

// A stripeSet has a bit for each stripe.
type stripeSet uint32

const allStripes stripeSet = math.MaxUint32

func (set *stripeSet) add(place memory.Hash) { *set |= 1 << stripeOf(place) }

func (l *stripeLocks) lock(set stripeSet) {
	for ; set != 0; set &= set - 1 {
		l[bits.TrailingZeros32(uint32(set))].Lock()
	}
}

func (l *stripeLocks) unlock(set stripeSet) {
	for ; set != 0; set &= set - 1 {
		l[bits.TrailingZeros32(uint32(set))].Unlock()
	}
}

func (l *stripeLocks) of(place memory.Hash) *sync.RWMutex { return &l[stripeOf(place)].RWMutex }

// lockAll keeps every commit out until unlockAll.
func (s *Store) lockAll() {
	s.committing.lock(allStripes)
	s.mu.Lock()
}

func (s *Store) unlockAll() {
	s.mu.Unlock()
	s.committing.unlock(allStripes)
}

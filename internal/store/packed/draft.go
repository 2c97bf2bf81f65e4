package packed

import "github.com/lanternway/lethe/internal/base/memory"

// A Draft is a Batch whose reads may turn out to be of no use.
type Draft interface {
	Batch
	// Sound ends its reading. If it reports false, nothing that was read since the last Keep may be used.
	Sound() bool
}

// DraftInMemory returns a Draft that is unsound if it would need the disk.
func (s *Store) DraftInMemory() Draft {
	b := s.batch()
	b.source.keys, b.memoryOnly = nil, true
	return b
}

// open returns an owner as of now. Its root is read later, so a write-back in between leaves
// the tail's rows in both, not in neither.
func (b *batch) open(place memory.Hash) *owner {
	s := b.source.store
	if !b.memoryOnly && !b.pinned {
		s.committing.of(place).RLock()
		s.retired.pinOnward(&b.pin)
		s.committing.of(place).RUnlock()
		b.pinned = true
	}
	return &owner{source: &b.source, place: place, tail: s.tails.get(place).runs}
}

// mayReadDisk reports false, and makes the Draft unsound, if it must keep to memory.
func (b *batch) mayReadDisk() bool {
	b.source.missed = b.source.missed || b.memoryOnly
	return !b.source.missed
}

func (b *batch) Sound() bool {
	if b.pinned {
		b.source.store.retired.unpin(&b.pin)
	}
	b.opened, b.pinned = opened{}, false
	return !b.source.missed
}

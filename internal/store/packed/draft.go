package packed

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Draft is a Batch whose reads may turn out to be of no use. It may be filled and reset
// beside other commits, provided that none of those changes its owners' keys or rows.
type Draft interface {
	Batch
	// Sound ends its reading. If it reports false, nothing that was read may be used, and
	// the Draft must be reset.
	Sound() bool
}

// A reach is where a batch may read.
type reach uint8

const (
	anywhere   reach = iota
	memoryOnly       // and keys that the store's filter mostly knows to be absent
	offLoop          // anywhere, while Jobs commit
)

// DraftInMemory returns a Draft for the loop, which is unsound if it would need the disk.
func (s *Store) DraftInMemory() Draft {
	b := s.batch(memoryOnly)
	b.source.keys = nil
	return b
}

// DraftOffLoop returns a Draft for any goroutine. What it reads is cached. Only the loop may
// commit its writes.
func (s *Store) DraftOffLoop() Draft { return s.batch(offLoop) }

// open returns an owner as of now.
func (b *batch) open(place memory.Hash) *owner {
	s := b.source.store
	if b.reach != offLoop {
		return &owner{source: &b.source, place: place, tail: s.tails.get(place).runs}
	}
	b.opened = append(b.opened, s.snapshotOf(place))
	return b.opened[len(b.opened)-1].owner
}

// mayReadDisk reports false, and makes the Draft unsound, if it must keep to memory.
func (b *batch) mayReadDisk() bool {
	b.source.missed = b.source.missed || b.reach == memoryOnly
	return !b.source.missed
}

func (b *batch) Sound() bool {
	for _, snapshot := range b.opened {
		b.source.err = cmp.Or(b.source.err, snapshot.Close())
	}
	b.opened = nil
	return !b.source.missed
}

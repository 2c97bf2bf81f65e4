package outcomes

import (
	"hash/maphash"
	"iter"
)

// An index leads from the hash of a key to where it may lie. It is a quarter the size of a map of
// the keys, and so mostly stays in the processor's cache.
type index struct {
	slots []slot // a power of two, and at most three quarters full
	keys  int
}

type slot struct {
	tag uint32 // never zero in one that is taken
	at  uint32
}

// indexBytes is about what it takes for each key.
const indexBytes = 16

// Callers choose ids, so they must not know which collide. No answer depends on the seed.
var seed = maphash.MakeSeed()

func tagOf(key []byte) uint32 { return uint32(maphash.Bytes(seed, key)) | 1<<31 }

func (ix *index) slot(i uint32) *slot { return &ix.slots[i&uint32(len(ix.slots)-1)] }

func (ix *index) add(tag uint32, at int) {
	if ix.keys++; 4*ix.keys > 3*len(ix.slots) {
		old := ix.slots
		ix.slots = make([]slot, max(2*len(old), 8))
		for _, s := range old {
			if s.tag != 0 {
				ix.place(s)
			}
		}
	}
	ix.place(slot{tag, uint32(at)})
}

func (ix *index) place(s slot) {
	i := s.tag
	for ix.slot(i).tag != 0 {
		i++
	}
	*ix.slot(i) = s
}

func (ix *index) leads(tag uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i := tag; ix.keys > 0 && ix.slot(i).tag != 0; i++ {
			if s := ix.slot(i); s.tag == tag && !yield(s.at) {
				return
			}
		}
	}
}

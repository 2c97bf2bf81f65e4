package ration

import (
	"hash/maphash"
	"sync/atomic"
)

// Places bounds the requests under way, and keeps any one owner or key from taking
// them all. What each may hold is in proportion to what is still free, so however
// many are greedy, some is left for one that holds nothing yet. It is safe for
// concurrent use, and may then let in a few too many of one owner's.
type Places struct {
	free atomic.Int64
	seed maphash.Seed
	// Names that hash alike share a count.
	byOwner, byKey [4096]atomic.Int64
}

// An owner alone gets a fifth. A key gets eight ninths, since a whole application
// often has just one.
const (
	freePerOwned = 4
	keyedPerFree = 8
)

// NewPlaces returns Places that are all free.
func NewPlaces(count int64) *Places {
	p := &Places{seed: maphash.MakeSeed()}
	p.free.Store(count)
	return p
}

// A Hold is some of the Places.
type Hold struct {
	count            int64
	free, owner, key *atomic.Int64
}

// Take returns count places for a request of an owner, with a key, or false.
func (p *Places) Take(owner, key string, count int64) (Hold, bool) {
	h := Hold{count, &p.free, &p.byOwner[p.slot(owner)], &p.byKey[p.slot(key)]}
	if free := p.free.Load(); h.owner.Load()*freePerOwned > free || h.key.Load() > free*keyedPerFree {
		return Hold{}, false
	}
	if p.free.Add(-count) < 0 {
		p.free.Add(count)
		return Hold{}, false
	}
	h.owner.Add(count)
	h.key.Add(count)
	return h, true
}

func (p *Places) slot(name string) uint64 { return maphash.String(p.seed, name) % uint64(len(p.byKey)) }

// Release gives the places back. A second call does nothing.
func (h *Hold) Release() {
	if h.count == 0 {
		return
	}
	h.owner.Add(-h.count)
	h.key.Add(-h.count)
	h.free.Add(h.count)
	h.count = 0
}

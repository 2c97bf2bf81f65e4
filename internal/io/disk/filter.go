package disk

import (
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// A filter knows that a key is absent, without a look at each level of Pebble.
//
// It is one Bloom filter of a fixed size, over the keys of the families that are
// being missed. A family is read into it in the background, and commits add to
// it from then on. When it is full it starts again.
type filter struct {
	mu       sync.Mutex
	words    []uint64
	room     int // in keys
	families map[string]*family
	wanted   []*family // not yet read
}

type family struct {
	prefix   string
	followed bool // commits add its keys
	complete bool // and the earlier ones are there
	misses   int
	readAt   int // misses
}

const (
	keysPerWord = 4  // which lets about one absent key in 200 through
	familyKeys  = 48 // as much memory as a family takes
	// A family is read once its misses have cost as much as reading it would.
	firstReadAt = 4
	keysPerMiss = 64
)

func newFilter(bytes int64) filter {
	words := make([]uint64, max(1, bytes/8))
	return filter{words: words, room: len(words) * keysPerWord, families: map[string]*family{}}
}

func (f *filter) bitsOf(hash uint64) (word *uint64, bits uint64) {
	for i := range 5 {
		bits |= 1 << (hash >> (6 * i) & 63)
	}
	return &f.words[hash>>32*uint64(len(f.words))>>32], bits
}

func (f *filter) add(hash uint64) {
	word, bits := f.bitsOf(hash)
	*word |= bits
	f.spend(1)
}

func (f *filter) spend(keys int) {
	if f.room -= keys; f.room < 0 {
		f.restart()
	}
}

func (f *filter) restart() {
	clear(f.words)
	f.room, f.families, f.wanted = len(f.words)*keysPerWord, map[string]*family{}, nil
}

// forget is for keys that have come without a commit.
func (f *filter) forget() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.restart()
}

// lacks reports whether the store certainly lacks a key of the family.
func (f *filter) lacks(prefix []byte, hash uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	fam := f.families[string(prefix)]
	word, bits := f.bitsOf(hash)
	return fam != nil && fam.complete && *word&bits != bits
}

// missed counts a lookup that found nothing, and reports whether that makes the
// family worth reading.
func (f *filter) missed(prefix []byte) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	fam := f.families[string(prefix)]
	if fam == nil {
		f.spend(familyKeys)
		fam = &family{prefix: string(prefix), readAt: firstReadAt}
		f.families[fam.prefix] = fam
	}
	if fam.misses++; fam.followed || fam.misses < fam.readAt {
		return false
	}
	fam.followed, f.wanted = true, append(f.wanted, fam)
	return true
}

// follow takes in a commit that a drain would already find. So each key is either
// added here, or there when its family is read.
func (f *filter) follow(ws *writes) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range ws.list {
		if prefix := layout.Family(ws.key(w)); prefix != nil && w.kind == setKey {
			if fam := f.families[string(prefix)]; fam != nil && fam.followed {
				f.add(w.hash)
			}
		}
	}
}

// readFamilies completes the families that are wanted.
func (s *Store) readFamilies() {
	f := &s.filter
	f.mu.Lock()
	wanted := f.wanted
	f.wanted = nil
	f.mu.Unlock()
	for some := range slices.Chunk(wanted, 64) {
		snapshot := s.Snapshot()
		for _, fam := range some {
			s.readFamily(snapshot, fam)
		}
		s.blow(snapshot.Close())
	}
}

func (s *Store) readFamily(r kv.Reader, fam *family) {
	f := &s.filter
	f.mu.Lock()
	limit := min(fam.misses*keysPerMiss, len(f.words)) // at most a quarter of the filter
	f.mu.Unlock()
	var hashes []uint64
	for key := range r.Scan(kv.Under([]byte(fam.prefix))) {
		if hashes = append(hashes, hashOf(key)); len(hashes) > limit {
			f.mu.Lock()
			defer f.mu.Unlock()
			fam.followed, fam.readAt = false, 4*fam.misses
			return
		}
	}
	for some := range slices.Chunk(hashes, 1024) { // commits wait meanwhile
		f.mu.Lock()
		for _, hash := range some {
			f.add(hash)
		}
		f.mu.Unlock()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	fam.complete = true // which means nothing if the filter has started again without it
}

// getFiltered is a get of what is committed.
func (s *Store) getFiltered(hash uint64, key []byte) []byte {
	prefix := layout.Family(key)
	if prefix != nil && s.filter.lacks(prefix, hash) {
		return nil
	}
	value, found := s.pending.lookup(hash, key)
	switch {
	case found:
	case prefix == nil:
		value = s.get(key)
	default: // a miss is likely, and Pebble's own Get would read a block of the last level for it
		snapshot := s.drained()
		value = snapshot.Get(key)
		s.blow(snapshot.Close())
	}
	if value == nil && prefix != nil && s.filter.missed(prefix) {
		s.reader.wake()
	}
	return value
}

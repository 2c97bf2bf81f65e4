package disk

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// maxPendingBytes bounds the writes that wait for Pebble.
const maxPendingBytes = 1 << 20

// pending holds commits until a sync, a scan or a snapshot needs them in Pebble,
// and then hands them over as one. Most entries set the same few keys, such as a
// shard's time, and only the last value of each gets that far.
type pending struct {
	mu     sync.Mutex
	writes writes
	latest map[uint64]int // by the hash of a key, its last write
	any    atomic.Bool
}

// add commits some writes.
func (s *Store) add(ws *writes) {
	p := &s.pending
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range ws.list {
		if i, ok := p.latest[w.hash]; ok {
			if earlier := &p.writes.list[i]; string(p.writes.key(*earlier)) == string(ws.key(w)) {
				earlier.replaced = true
			} else {
				defer s.drainLocked() // two keys with one hash: the index would lose one
			}
		}
		p.latest[w.hash] = len(p.writes.list)
		p.writes.add(w.hash, ws.key(w), ws.value(w))
	}
	if p.any.Store(true); len(p.writes.data) > maxPendingBytes {
		s.drainLocked()
	}
}

// lookup returns a copy of the key's pending value, which is nil for a delete.
func (p *pending) lookup(hash uint64, key []byte) (value []byte, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i, ok := p.latest[hash]; ok {
		return p.writes.match(p.writes.list[i], key)
	}
	return nil, false
}

// drain returns once every commit so far is in Pebble.
func (s *Store) drain() {
	if p := &s.pending; p.any.Load() && s.Err() == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		s.drainLocked()
	}
}

func (s *Store) drainLocked() {
	p := &s.pending
	b := s.db.NewBatch()
	s.blow(p.writes.sorted().copyTo(b))
	s.commit(b)
	p.writes.reset()
	clear(p.latest)
	p.any.Store(false)
}

// commit hands a batch to Pebble, and closes it.
func (s *Store) commit(b *pebble.Batch) {
	if s.Err() == nil && !b.Empty() {
		s.blow(s.chain.commit(b))
	}
	s.blow(b.Close())
}

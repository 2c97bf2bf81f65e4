package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/io/brake"
)

// Past the first of each pair of sizes the work starts in the background, and
// past the second a commit waits for it.
const (
	drainAt, maxPendingBytes = 128 << 10, 2 << 20
	syncAt, maxUnsyncedBytes = 2 << 20, 32 << 20
)

// A large commit is copied several times. The small ones, such as votes, never wait for the collector.
const largeCommitBytes = 64 << 10

// pending holds commits until they are many, or a scan or a snapshot needs them
// in Pebble, and then hands them over as one. Most entries set the same few keys,
// such as a shard's time and a busy owner's erase state. Those are overwritten here, and take no more room.
type pending struct {
	mu      sync.Mutex // also puts commits in order
	filling *overlay
	leaving *overlay // on its way into Pebble, or empty
	end     position // of the last commit
	any     atomic.Bool

	handing sync.Mutex // held for every write to Pebble
	mark    mark       // as last written
}

// An overlay is writes that lie over what Pebble has, indexed by key.
type overlay struct {
	writes
	latest map[uint64]int // by the hash of a key, its last write
	others []int          // deleted spans, and keys whose hash another key has taken
	order  []sortKey
	places [1 << 12]bool // by slotOf, those whose keys it changes, apart from setting their heads
}

func slotOf(place kv.Place) uint16 { return binary.BigEndian.Uint16(place[len(place)-2:]) >> 4 }

func newOverlay() *overlay { return &overlay{latest: map[uint64]int{}} }

// replaced is the kind of a write that a later one has made needless.
const replaced kind = 0

func (o *overlay) add(w write, key, value []byte) {
	if place, ok := layout.PlaceOf(key); ok && (w.kind != setKey || !layout.IsHeadOfPlace(key)) {
		o.places[slotOf(kv.Place(place))] = true
	}
	switch i, taken := o.latest[w.hash]; {
	case w.kind == deleteSpan && layout.IsEntry(key) && layout.IsEntry(value) && bytes.Equal(key[:prefixBytes], value[:prefixBytes]):
		// No entry is set here, so trimming a log needs no order among these writes.
	case w.kind == deleteSpan || taken && !bytes.Equal(o.key(o.list[i]), key):
		o.others = append(o.others, len(o.list))
	case taken && len(o.others) == 0 && o.list[i].kind == w.kind && len(o.value(o.list[i])) == len(value):
		copy(o.value(o.list[i]), value)
		return
	default:
		if o.latest[w.hash] = len(o.list); taken {
			o.list[i].kind = replaced
		}
	}
	o.writes.add(w.kind, w.hash, key, value)
}

func (o *overlay) lookup(hash uint64, key []byte) (value []byte, found bool) {
	last, found := o.latest[hash]
	found = found && o.changes(o.list[last], hash, key)
	for _, i := range o.others {
		if (!found || i > last) && o.changes(o.list[i], hash, key) {
			last, found = i, true
		}
	}
	if !found {
		return nil, false
	}
	return o.leaves(o.list[last]), true
}

// A sortKey decides most comparisons without a look at the key itself.
type sortKey struct {
	high, low uint64
	index     int
}

// copyTo leaves out the replaced writes. If their order is free it sorts the
// rest, which lets Pebble insert each next to the one before.
func (o *overlay) copyTo(b *pebble.Batch) error {
	o.order = o.order[:0]
	for i, w := range o.list {
		if w.kind != replaced {
			var head [16]byte
			copy(head[:], o.key(w))
			o.order = append(o.order, sortKey{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:]), i})
		}
	}
	if len(o.others) == 0 {
		slices.SortFunc(o.order, func(a, b sortKey) int {
			switch {
			case a.high != b.high:
				return cmp.Compare(a.high, b.high)
			case a.low != b.low:
				return cmp.Compare(a.low, b.low)
			}
			return bytes.Compare(o.key(o.list[a.index]), o.key(o.list[b.index]))
		})
	}
	for _, next := range o.order {
		if err := o.writes.copyTo(b, o.list[next.index]); err != nil {
			return err
		}
	}
	return nil
}

func (o *overlay) reset() {
	o.writes.reset()
	clear(o.latest)
	clear(o.places[:])
	o.others = o.others[:0]
}

// lookup returns what the pending writes leave under a key, if any changes it.
func (p *pending) lookup(hash uint64, key []byte) (value []byte, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.find(hash, key)
}

func (p *pending) find(hash uint64, key []byte) (value []byte, found bool) {
	if value, found = p.filling.lookup(hash, key); found {
		return value, true
	}
	return p.leaving.lookup(hash, key)
}

// mayChange reports false only if Pebble has every commit to a place, but for its heads. It needs the lock.
func (p *pending) mayChange(place kv.Place) bool {
	slot := slotOf(place)
	return p.filling.places[slot] || p.leaving.places[slot] || len(p.filling.others)+len(p.leaving.others) > 0
}

// mayChangeSpan reports false only if Pebble has every commit to a span.
func (p *pending) mayChangeSpan(span kv.Span) bool {
	place, owned := layout.PlaceOf(span.Start)
	if !owned || span.Start[0] != layout.OwnerSpace || bytes.Compare(span.End, layout.Owner(place).End) > 0 || span.Contains(layout.EraseState(place)) {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.mayChange(kv.Place(place))
}

// commit logs some writes and makes them visible.
func (s *Store) commit(ws *writes) {
	if len(ws.data) > largeCommitBytes {
		brake.Wait()
	}
	p := &s.pending
	p.mu.Lock()
	at, unsynced := s.log.append(ws.data)
	waiting := s.absorb(ws, at)
	p.mu.Unlock()

	if waiting > maxPendingBytes {
		s.drain()
	} else if waiting > drainAt {
		s.drainer.wake()
	}
	if unsynced > maxUnsyncedBytes {
		s.blow(s.log.sync())
	} else if unsynced > syncAt {
		s.syncer.wake()
	}
}

// absorb takes in the writes that lie at a position of the commit log, except
// for those that Pebble has. It returns how many bytes wait for Pebble.
func (s *Store) absorb(ws *writes, at position) (waiting int) {
	p := &s.pending
	s.entries.follow(ws, at)
	for _, w := range ws.list {
		if at+position(w.end) > p.end && !ws.setsEntry(w) {
			p.filling.add(w, ws.key(w), ws.value(w))
		}
	}
	p.end = max(p.end, at+position(len(ws.data)))
	p.any.Store(true)
	s.filter.follow(ws)
	return len(p.filling.data)
}

// drain returns once every commit so far is in Pebble.
func (s *Store) drain() {
	p := &s.pending
	if !p.any.Load() || s.Err() != nil {
		return
	}
	p.handing.Lock()
	defer p.handing.Unlock()
	p.mu.Lock()
	p.filling, p.leaving = p.leaving, p.filling
	end := p.end
	p.mu.Unlock()

	if end != p.mark.drained {
		p.mark.drained = end
		b := s.newBatch(len(p.leaving.data))
		s.blow(p.leaving.copyTo(b))
		s.hand(b)
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaving.reset()
	p.any.Store(p.end != end)
}

// newBatch has room for writes of that size and the mark. Growing would leave as much again in garbage.
func (s *Store) newBatch(size int) *pebble.Batch { return s.db.NewBatchWithSize(size + 1<<10) }

// hand gives Pebble a batch with the mark, and closes it. The caller holds handing.
func (s *Store) hand(b *pebble.Batch) {
	if s.blow(b.Set(markKey, s.pending.mark.encode(), nil)); s.Err() == nil {
		s.backlog.add(b.Count(), b.Len())
		s.blow(b.Commit(pebble.NoSync))
	}
	s.blow(b.Close())
}

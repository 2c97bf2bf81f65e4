package packed

import (
	"container/list"
	"encoding/binary"
	"math"
	"sync"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A cache keeps stored values within a budget. It lies below the barrier: it has dead
// rows too. Lookups share no lock unless their places are in one stripe.
//
// Eviction is after S3-FIFO (Yang et al., 2023). Most owners come for one turn, so a new
// value is on trial, in a small part of the cache. It stays if it is visited again by the
// end of that, or if it comes back soon after. The rest is a clock that counts visits.
type cache struct {
	stripes [stripes]struct {
		sync.RWMutex
		items map[cacheKey]*item
	}
	changes  [4096]atomic.Uint64 // by a hash of the place
	admitted atomic.Int64        // bytes so far, which is the cache's time
	limit    int64

	mu           sync.Mutex // for every change
	trial, clock queue
	lent         int64
	failed       []uint64 // hashes of the keys that have lately failed their trial
}

// A cacheKey with the id zero is that of a value which changes. No other does.
type cacheKey struct {
	place memory.Hash
	id    uint64
}

func (k cacheKey) hash() uint64 {
	return binary.BigEndian.Uint64(k.place[8:]) + k.id*0x9e3779b97f4a7c15
}

type item struct {
	key       cacheKey
	value     []byte // nil if the store has none
	visits    atomic.Int32
	visitedAt atomic.Int64
	queue     *queue
	element   *list.Element
}

const (
	itemBytes = 224
	maxVisits = 7
)

func (it *item) size() int64 { return int64(itemBytes + cap(it.value)) }

type queue struct {
	list.List // oldest first
	bytes     int64
}

func (q *queue) push(it *item) { it.queue, it.element, q.bytes = q, q.PushBack(it), q.bytes+it.size() }

func (it *item) leaveQueue() {
	it.queue.Remove(it.element)
	it.queue.bytes -= it.size()
}

func (c *cache) init(limit int64) {
	c.limit, c.failed = limit, make([]uint64, 1+limit/(16<<10))
	for i := range c.stripes {
		c.stripes[i].items = map[cacheKey]*item{}
	}
}

// A version tells whether a place's values have changed since a reader's moment.
type version uint64

const (
	noVersion version = 0
	latest    version = math.MaxUint64 // of a reader that has no moment
)

func (c *cache) changesOf(place memory.Hash) *atomic.Uint64 {
	return &c.changes[int(binary.BigEndian.Uint16(place[14:]))%len(c.changes)]
}

func (c *cache) version(place memory.Hash) version { return version(c.changesOf(place).Load() + 1) }

// outdate comes with a commit to a place's keys, so that no older reader fills or trusts them.
func (c *cache) outdate(place memory.Hash) { c.changesOf(place).Add(1) }

func (c *cache) outdateAll() {
	for i := range c.changes {
		c.changes[i].Add(1)
	}
}

func (c *cache) current(place memory.Hash, as version) bool {
	return as == latest || as == c.version(place)
}

func (c *cache) get(key cacheKey, as version) (value []byte, found bool) {
	s := &c.stripes[stripeOf(key.place)]
	s.RLock()
	it := s.items[key]
	if it != nil {
		value = it.value
	}
	s.RUnlock()
	if it == nil || key.id == 0 && !c.current(key.place, as) {
		return nil, false
	}
	// The reads of one turn say no more about the next than one read does.
	if now := c.admitted.Load(); as != noVersion && now-it.visitedAt.Load() > c.limit/64 {
		it.visitedAt.Store(now)
		it.visits.Store(min(it.visits.Load()+1, maxVisits))
	}
	return value, true
}

// fill keeps a value that a reader has found, unless it may have changed since.
func (c *cache) fill(key cacheKey, value []byte, as version) {
	if as == noVersion {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current(key.place, as) {
		c.store(key, value)
	}
}

// set follows a commit. It keeps the value if told to, or if it had the one before.
func (c *cache) set(key cacheKey, value []byte, keep bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if keep || c.has(key) {
		c.store(key, value)
	}
}

// has is safe beside changes only under mu.
func (c *cache) has(key cacheKey) bool { return c.stripes[stripeOf(key.place)].items[key] != nil }

// forget follows the deletion of a value, and reports whether it had that.
func (c *cache) forget(key cacheKey) (had bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	it := c.stripes[stripeOf(key.place)].items[key]
	if it != nil {
		c.remove(it)
	}
	return it != nil
}

// forgetAll follows the deletion of many.
func (c *cache) forgetAll(deleted func(place memory.Hash) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.stripes {
		for key, it := range c.stripes[i].items {
			if deleted(key.place) {
				c.remove(it)
			}
		}
	}
}

func (c *cache) store(key cacheKey, value []byte) {
	s := &c.stripes[stripeOf(key.place)]
	s.Lock()
	if it := s.items[key]; it != nil {
		it.queue.bytes += int64(cap(value) - cap(it.value))
		it.value = value
	} else {
		s.items[key] = c.admit(&item{key: key, value: value})
	}
	s.Unlock()
	c.evict()
}

func (c *cache) admit(it *item) *item {
	it.visitedAt.Store(c.admitted.Add(it.size()))
	if *c.failure(it.key) == it.key.hash() {
		c.clock.push(it)
	} else {
		c.trial.push(it)
	}
	return it
}

func (c *cache) failure(key cacheKey) *uint64 { return &c.failed[key.hash()%uint64(len(c.failed))] }

func (c *cache) remove(it *item) {
	it.leaveQueue()
	s := &c.stripes[stripeOf(it.key.place)]
	s.Lock()
	delete(s.items, it.key)
	s.Unlock()
}

func (c *cache) evict() {
	for limit := max(c.limit-c.lent, 0); c.trial.bytes+c.clock.bytes > limit; {
		from := &c.clock
		if c.trial.bytes > limit/8 {
			from = &c.trial
		}
		oldest := from.Front().Value.(*item)
		if oldest.visits.Add(-1) >= 0 {
			oldest.leaveQueue()
			c.clock.push(oldest)
			continue
		}
		if c.remove(oldest); from == &c.trial {
			*c.failure(oldest.key) = oldest.key.hash()
		}
	}
}

func (c *cache) lend(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lent += bytes
	c.evict()
}

func (c *cache) size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.trial.bytes + c.clock.bytes
}

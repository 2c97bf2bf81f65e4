package packed

import (
	"container/list"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A cache keeps the values of segments within a budget. It lies below the barrier: it has dead
// rows too. Lookups share no lock unless their places are in one stripe.
//
// Eviction is after S3-FIFO (Yang et al., 2023). Most owners come for one turn, so a new
// value is on trial, in a small part of the cache. It stays if it is visited again by the
// end of that, or if it comes back soon after. The rest is a clock that counts visits.
type cache struct {
	stripes [stripes]struct {
		sync.RWMutex
		items map[uint64]*item
	}
	admitted atomic.Int64 // bytes so far, which is the cache's time
	limit    int64

	mu           sync.Mutex // for every change
	trial, clock queue
	lent         int64
	failed       []uint64 // hashes of the keys that have lately failed their trial
}

// A cacheKey has the id of an extent, so its value never changes.
type cacheKey struct {
	place memory.Hash
	id    uint64
}

func (k cacheKey) hash() uint64 {
	return binary.BigEndian.Uint64(k.place[8:]) + k.id*0x9e3779b97f4a7c15
}

type item struct {
	key       cacheKey
	value     []byte
	visits    atomic.Int32
	visitedAt atomic.Int64
	loans     atomic.Int32
	kept      atomic.Bool // by a reader without a loan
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
		c.stripes[i].items = map[uint64]*item{}
	}
}

func (c *cache) has(key cacheKey) bool {
	s := &c.stripes[stripeOf(key.place)]
	s.RLock()
	defer s.RUnlock()
	return s.items[key.id] != nil
}

// get counts a visit if told to. The loan may be nil.
func (c *cache) get(key cacheKey, visit bool, l *loan) (value []byte, found bool) {
	if value, found := l.find(key); found {
		return value, true
	}
	s := &c.stripes[stripeOf(key.place)]
	s.RLock()
	it := s.items[key.id]
	if it != nil {
		l.take(it)
	}
	s.RUnlock()
	if it == nil {
		return nil, false
	}
	// The reads of one turn say no more about the next than one read does.
	if now := c.admitted.Load(); visit && now-it.visitedAt.Load() > c.limit/64 {
		it.visitedAt.Store(now)
		it.visits.Store(min(it.visits.Load()+1, maxVisits))
	}
	return it.value, true
}

// forget follows the deletion of a value, and reports whether it had that.
func (c *cache) forget(key cacheKey) (had bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	it := c.stripes[stripeOf(key.place)].items[key.id]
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
		for _, it := range c.stripes[i].items {
			if deleted(it.key.place) {
				c.remove(it)
			}
		}
	}
}

// add takes a value from usedBuffer if there is a loan.
func (c *cache) add(key cacheKey, value []byte, l *loan) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.stripes[stripeOf(key.place)]
	s.Lock()
	if s.items[key.id] == nil {
		s.items[key.id] = c.admit(&item{key: key, value: value})
		l.take(s.items[key.id])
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
	delete(s.items, it.key.id)
	s.Unlock()
	if it.loans.Load() == 0 && !it.kept.Load() {
		recycle(it.value)
	}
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

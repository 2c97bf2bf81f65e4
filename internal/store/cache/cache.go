// Package cache keeps the heads of the owners that are being read, within a budget.
//
// It lies below the barrier: a head holds rows as the store has them, dead ones too,
// and every commit writes through it. This package decides which owners have one, and
// when a head is loaded. It cannot look into one.
package cache

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
)

// A Budget bounds the bytes in all the caches of a node.
type Budget struct {
	Limit int64
	used  atomic.Int64
	// The caches that hold anything. Each may keep an equal share of the limit
	// when they are over it together.
	sharers atomic.Int64
	shelf
}

// Used returns the bytes in the caches.
func (b *Budget) Used() int64 { return b.used.Load() }

// headRoom is how large one head may grow.
func (b *Budget) headRoom() int { return int(min(max(b.Limit/16, 2<<10), 4<<20)) }

// A Cache serves one shard. Its caller guards it with a read-write lock, and
// holds that lock across each commit: the methods say which side they need.
type Cache struct {
	budget *Budget
	bytes  int64
	owners map[memory.Hash]*owner

	// For eviction, oldest first. All owners are in the clock.
	clock, trials []*owner
	trialBytes    int64
	failedBytes   int64 // of all the heads that have failed their trial

	fillsMu           sync.Mutex // among the holders of the read lock
	fills             map[memory.Hash][]*Fill
	loadsInBackground bool
}

// New returns an empty cache.
func New(budget *Budget) *Cache {
	return &Cache{budget: budget, owners: map[memory.Hash]*owner{}, fills: map[memory.Hash][]*Fill{}}
}

// Head returns the head of a place, or nil. The caller holds the read lock for as
// long as it uses the head or its rows.
func (c *Cache) Head(place memory.Hash, now time.Duration) *barrier.Head {
	o := c.owners[place]
	if o == nil || o.head == nil {
		return nil
	}
	o.visit(now)
	return o.head
}

// change edits what is kept of a place, and evicts whatever no longer fits. The edit
// of a new owner must give it its state.
func (c *Cache) change(place memory.Hash, edit func(*owner)) {
	o := c.owners[place]
	if o == nil {
		o = &owner{place: place, loadAt: firstLoadAt}
		c.owners[place], c.clock = o, append(c.clock, o)
		c.grow(ownerBytes)
	}
	before := o.bytes()
	if o.onTrial {
		c.trialBytes -= before
	}
	if edit(o); o.head != nil && !o.head.Usable() {
		o.head = nil
	}
	if o.onTrial {
		c.trialBytes += o.bytes()
	}
	c.grow(o.bytes() - before)
	c.evict()
}

func (c *Cache) grow(bytes int64) {
	if bytes == 0 {
		return
	}
	if c.bytes == 0 {
		c.budget.sharers.Add(1)
	}
	if c.bytes += bytes; c.bytes == 0 {
		c.budget.sharers.Add(-1)
	}
	c.budget.used.Add(bytes)
}

// Clear forgets everything. It needs the write lock.
func (c *Cache) Clear() {
	c.grow(-c.bytes)
	c.owners, c.clock, c.trials, c.trialBytes = map[memory.Hash]*owner{}, nil, nil, 0
	for _, fills := range c.fills {
		for _, f := range fills {
			f.void = true
		}
	}
}

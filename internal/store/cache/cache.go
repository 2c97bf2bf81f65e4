// Package cache keeps the stored keys that reads of an owner have lately needed.
//
// It lies below the barrier and knows nothing of rows: it holds keys and values
// exactly as the store has them, dead ones too, and every commit writes through
// it. A read that it serves runs the same code as one from a snapshot.
package cache

import (
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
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

// A Cache serves one shard. Its caller guards it with a read-write lock, and
// holds that lock across each commit: the methods say which side they need.
type Cache struct {
	budget *Budget
	bytes  int64
	owners map[memory.Hash]*owner
	queue  []*owner // for eviction, oldest first

	// commits counts the commits to the places that share a slot, so that a Fill
	// from a snapshot that is out of date can be told.
	commits [256]uint32
}

// New returns an empty cache.
func New(budget *Budget) *Cache { return &Cache{budget: budget, owners: map[memory.Hash]*owner{}} }

// placeOf returns the place of an owner's key. A bound that ends with the place has none.
func placeOf(key []byte) (memory.Hash, bool) {
	place, ok := layout.PlaceOf(key)
	return place, ok && len(layout.AfterPlace(key)) > 0
}

func (c *Cache) commitsTo(place memory.Hash) *uint32 { return &c.commits[place[len(place)-1]] }

// change edits what is kept of a place, and evicts whatever no longer fits.
func (c *Cache) change(place memory.Hash, edit func(*owner)) {
	o := c.owners[place]
	if o == nil {
		o = &owner{place: place}
		c.owners[place], c.queue = o, append(c.queue, o)
		c.grow(ownerBytes)
	}
	before := o.bytes()
	edit(o)
	c.grow(o.bytes() - before)

	b := c.budget
	for limit := b.Limit - b.lent.Load(); b.Used() > limit && c.bytes*b.sharers.Load() > limit; {
		oldest := c.queue[0]
		if c.queue[0], c.queue = nil, c.queue[1:]; oldest.used.Swap(false) {
			c.queue = append(c.queue, oldest)
		} else {
			delete(c.owners, oldest.place)
			c.grow(-oldest.bytes())
		}
	}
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
	c.owners, c.queue = map[memory.Hash]*owner{}, nil
	for i := range c.commits {
		c.commits[i]++
	}
}

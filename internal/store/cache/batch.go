package cache

import (
	"sync"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
)

// A Batch is a kv.Batch that writes through the cache, and reads erase states from
// it until its first write to any place. It is for one goroutine, which may use it again
// and again.
type Batch struct {
	kv.Batch
	cache  *Cache
	reader sync.Locker // the read side of the cache's lock

	writes  []write
	data    []byte // their keys and values
	cleared bool
}

type write struct{ start, keyEnd, end int } // end is -1 for a delete

// maxKeptBytes is the largest buffer that a Batch keeps for its next use.
const maxKeptBytes = 192 << 10

// placeOf returns the place of a key that the cache follows.
func placeOf(key []byte) (memory.Hash, bool) {
	place, ok := layout.PlaceOf(key)
	return place, ok && barrier.ChangesHead(key)
}

// NewBatch returns a Batch that is yet to Begin.
func (c *Cache) NewBatch(readLock sync.Locker) *Batch { return &Batch{cache: c, reader: readLock} }

// Begin starts anew, on an empty batch of the store.
func (b *Batch) Begin(inner kv.Batch) {
	if cap(b.data) > maxKeptBytes {
		b.data, b.writes = nil, nil
	}
	b.Batch, b.writes, b.data, b.cleared = inner, b.writes[:0], b.data[:0], false
}

// Get implements kv.Batch.
func (b *Batch) Get(key []byte) []byte {
	if place, ok := placeOf(key); ok && layout.IsEraseState(key) && len(b.writes) == 0 && !b.cleared {
		var value []byte
		known := false
		b.reader.Lock()
		if o := b.cache.owners[place]; o != nil {
			value, known = o.state, true
		}
		if b.reader.Unlock(); known {
			return value
		}
	}
	return b.Batch.Get(key)
}

// Set implements kv.Batch.
func (b *Batch) Set(key, value []byte) {
	b.Batch.Set(key, value)
	if _, ok := placeOf(key); ok {
		start := len(b.data)
		b.data = append(append(b.data, key...), value...)
		b.writes = append(b.writes, write{start, start + len(key), len(b.data)})
	}
}

// Delete implements kv.Batch.
func (b *Batch) Delete(key []byte) {
	b.Batch.Delete(key)
	if _, ok := placeOf(key); ok {
		start := len(b.data)
		b.data = append(b.data, key...)
		b.writes = append(b.writes, write{start, len(b.data), -1})
	}
}

// DeleteSpan implements kv.Batch.
func (b *Batch) DeleteSpan(span kv.Span) {
	b.Batch.DeleteSpan(span)
	b.cleared = b.cleared || layout.MayHoldOwners(span)
}

// Reset implements kv.Batch.
func (b *Batch) Reset() {
	b.Batch.Reset()
	b.Begin(b.Batch)
}

// Commit implements kv.Batch. It needs the write lock.
func (b *Batch) Commit() error {
	c := b.cache
	if err := b.Batch.Commit(); err != nil || b.cleared {
		c.Clear()
		return err
	}
	for rest := b.writes; len(rest) > 0; {
		rest = rest[b.commitPlace(rest):]
	}
	return nil
}

func (b *Batch) pair(w write) (key, value []byte) {
	if w.end >= 0 {
		value = b.data[w.keyEnd:w.end]
	}
	return b.data[w.start:w.keyEnd], value
}

// commitPlace has the cache follow the first writes, as far as they are to one place,
// and returns how many those are.
func (b *Batch) commitPlace(writes []write) (count int) {
	c, place, setsState := b.cache, layout.PlaceIn(b.data[writes[0].start:]), false
	fills := c.fills[place]
	for ; count < len(writes); count++ {
		key, value := b.pair(writes[count])
		if layout.PlaceIn(key) != place {
			break
		}
		setsState = setsState || layout.IsEraseState(key)
		for _, f := range fills {
			f.note(key, value)
		}
	}
	if setsState || c.owners[place] != nil {
		c.change(place, func(o *owner) {
			for _, w := range writes[:count] {
				o.follow(b.pair(w))
			}
			o.committed()
		})
	}
	return count
}

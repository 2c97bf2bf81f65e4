package disk

import (
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/lethe/internal/kv"
)

// A batch starts as a short list, which its commit adds to the pending writes.
// If it grows long, scans or deletes a span, it becomes one of Pebble's own.
//
// It holds nothing open between calls, so it may be dropped without a commit.
type batch struct {
	store   *Store
	short   *writes
	indexed *pebble.Batch // replaces short
}

const maxShortWrites = 128

var shortLists = sync.Pool{New: func() any { return new(writes) }}

// Batch implements kv.Store.
func (s *Store) Batch() kv.Batch { return &batch{store: s, short: shortLists.Get().(*writes)} }

func (b *batch) index() *pebble.Batch {
	if b.indexed == nil {
		b.store.drain()
		b.indexed = b.store.db.NewIndexedBatch()
		b.store.blow(b.short.copyTo(b.indexed))
	}
	return b.indexed
}

func (b *batch) Get(key []byte) []byte {
	s := b.store
	if s.Err() != nil {
		return nil
	}
	var from pebble.Reader = b.indexed
	if b.indexed == nil {
		hash := hashOf(key)
		for _, w := range slices.Backward(b.short.list) {
			if w.hash == hash {
				if value, found := b.short.match(w, key); found {
					return value
				}
			}
		}
		if value, found := s.pending.lookup(hash, key); found {
			return value
		}
		from = s.db
	}
	value, pin, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if value = s.keep(value, err); err == nil {
		s.blow(pin.Close())
	}
	return value
}

func (b *batch) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if isEmpty(span) || b.store.Err() != nil {
			return
		}
		it, err := b.index().NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
		if err == nil {
			b.store.walk(it, yield)
			err = it.Close()
		}
		b.store.blow(err)
	}
}

func (b *batch) isShort() bool { return b.indexed == nil && len(b.short.list) < maxShortWrites }

func (b *batch) Set(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	if b.isShort() {
		b.short.add(hashOf(key), key, value)
	} else {
		b.store.blow(b.index().Set(key, value, nil))
	}
}

func (b *batch) Delete(key []byte) {
	if b.isShort() {
		b.short.add(hashOf(key), key, nil)
	} else {
		b.store.blow(b.index().Delete(key, nil))
	}
}

func (b *batch) DeleteSpan(span kv.Span) {
	if !isEmpty(span) {
		b.store.blow(b.index().DeleteRange(span.Start, span.End, nil))
	}
}

func (b *batch) Reset() {
	if b.short.reset(); b.indexed != nil {
		b.indexed.Reset()
	}
}

func (b *batch) Commit() error {
	s := b.store
	if b.indexed != nil {
		s.commit(b.indexed)
	} else if s.Err() == nil {
		s.add(b.short)
	}
	b.short.reset()
	shortLists.Put(b.short)
	b.short, b.indexed = nil, nil // both go on to other batches
	return s.Err()
}

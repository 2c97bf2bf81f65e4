package disk

import (
	"errors"
	"iter"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// A batch is a list of writes. If it scans, it also copies them into an indexed batch of Pebble's,
// which is never committed.
//
// It holds nothing open between calls, so it may be dropped without a commit.
type batch struct {
	store        *Store
	writes       *writes
	indexed      *pebble.Batch
	copied, kept int // so many writes
}

var spareLists = sync.Pool{New: func() any { return new(writes) }}

// Batch implements kv.Store.
func (s *Store) Batch() kv.Batch {
	ws := s.spareList.Swap(nil)
	if ws == nil {
		ws = spareLists.Get().(*writes)
	}
	return &batch{store: s, writes: ws}
}

func (b *batch) index() *pebble.Batch {
	if b.indexed == nil {
		b.indexed = b.store.db.NewIndexedBatch()
	}
	for _, w := range b.writes.list[b.copied:] {
		b.store.blow(b.writes.copyTo(b.indexed, w))
	}
	b.copied = len(b.writes.list)
	return b.indexed
}

func (b *batch) Get(key []byte) []byte {
	s := b.store
	switch {
	case s.Err() != nil:
		return nil
	case layout.IsEntry(key):
		return s.entry(key)
	}
	hash := hashOf(key)
	if value, found := b.writes.lookup(hash, key); found {
		return value
	}
	return s.getFiltered(hash, key)
}

// get returns a copy of what Pebble has under a key.
func (s *Store) get(key []byte) []byte {
	value, pin, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if value = s.keep(value, err); err == nil {
		s.blow(pin.Close())
	}
	return value
}

func (b *batch) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	return b.store.withEntries(span, func(yield func(key, value []byte) bool) {
		if !isEmpty(span) && b.store.Err() == nil {
			if b.store.pending.mayChangeSpan(span) {
				b.store.drain()
			}
			b.store.scan(b.index(), span)(yield)
		}
	})
}

// scan yields what Pebble has in a span.
func (s *Store) scan(from pebble.Reader, span kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		it, err := from.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
		if err == nil {
			s.walk(it, span, yield)
			err = it.Close()
		}
		s.blow(err)
	}
}

func (b *batch) Set(key, value []byte) { b.writes.add(setKey, hashOf(key), key, value) }
func (b *batch) Delete(key []byte)     { b.writes.add(deleteKey, hashOf(key), key, nil) }

func (b *batch) DeleteSpan(span kv.Span) {
	if !isEmpty(span) {
		b.writes.add(deleteSpan, 0, span.Start, span.End)
	}
}

func (b *batch) Keep() { b.kept = len(b.writes.list) }

func (b *batch) Reset() {
	if b.writes.cut(b.kept); b.indexed != nil {
		b.store.blow(b.indexed.Close())
		b.indexed, b.copied = nil, 0
	}
}

func (b *batch) Discard() error {
	b.writes.cut(0)
	return b.Commit()
}

func (b *batch) Commit() error {
	s := b.store
	if s.Err() == nil && len(b.writes.list) > 0 {
		s.commit(b.writes)
	}
	b.kept = 0
	b.Reset()
	if !s.spareList.CompareAndSwap(nil, b.writes) {
		spareLists.Put(b.writes)
	}
	b.writes = nil // it goes on to another batch
	return s.Err()
}

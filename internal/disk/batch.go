package disk

import (
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/lethe/internal/kv"
)

// A batch holds nothing open between calls, so it may be dropped without a commit.
type batch struct {
	store  *Store
	writes *pebble.Batch
}

// Batch implements kv.Store.
func (s *Store) Batch() kv.Batch { return &batch{s, s.db.NewIndexedBatch()} }

func (b *batch) Get(key []byte) []byte {
	if b.store.Err() != nil {
		return nil
	}
	value, pin, err := b.writes.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if value = b.store.keep(value, err); err == nil {
		b.store.blow(pin.Close())
	}
	return value
}

func (b *batch) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if isEmpty(span) || b.store.Err() != nil {
			return
		}
		it, err := b.writes.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
		if err == nil {
			b.store.walk(it, yield)
			err = it.Close()
		}
		b.store.blow(err)
	}
}

func (b *batch) Set(key, value []byte) { b.store.blow(b.writes.Set(key, value, nil)) }

func (b *batch) Delete(key []byte) { b.store.blow(b.writes.Delete(key, nil)) }

func (b *batch) DeleteSpan(span kv.Span) {
	if !isEmpty(span) {
		b.store.blow(b.writes.DeleteRange(span.Start, span.End, nil))
	}
}

func (b *batch) Reset() { b.writes.Reset() }

func (b *batch) Commit() error {
	s, writes := b.store, b.writes
	b.writes = nil // Pebble hands it to the next batch
	if s.Err() == nil && !writes.Empty() {
		s.blow(s.chain.commit(writes))
	}
	s.blow(writes.Close())
	return s.Err()
}

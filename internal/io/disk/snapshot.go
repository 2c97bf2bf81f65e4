package disk

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// A snapshot is an open iterator, which sees one state for as long as it lives
// and, unlike a pebble.Snapshot, takes no lock on the whole store. Reads take
// turns on it. Only one that is nested in a scan needs a clone.
type snapshot struct {
	store *Store
	iters []*pebble.Iterator // by depth of nesting
	depth int                // scans under way
	room  [2]*pebble.Iterator
	bound []byte
	heads []pair // they hide what Pebble has
}

// allKeys makes a get that finds nothing cheap in the last level too.
var allKeys = pebble.IterOptions{UseL6Filters: true}

// Snapshot implements kv.Store.
func (s *Store) Snapshot() kv.Snapshot {
	s.drain()
	return s.drained()
}

// SnapshotOf implements kv.Store. A drain would have the read wait for, and do the
// work of, every other owner's latest writes. So it takes the place's heads along instead, which
// are all that a plain put and its write-back change.
func (s *Store) SnapshotOf(place kv.Place) kv.Snapshot {
	p, heads := &s.pending, layout.HeadsOfPlace(place)
	p.mu.Lock()
	if p.mayChange(place) {
		p.mu.Unlock()
		return s.Snapshot()
	}
	defer p.mu.Unlock()
	snap := s.drained()
	for _, key := range heads {
		if value, found := p.find(hashOf(key), key); found {
			snap.heads = append(snap.heads, pair{key, value})
		}
	}
	return snap
}

type pair struct{ key, value []byte }

// drained returns a snapshot without the pending writes.
func (s *Store) drained() *snapshot {
	snap := &snapshot{store: s}
	snap.iters = snap.room[:0]
	if s.Err() == nil {
		snap.add(s.db.NewIter(&allKeys))
	}
	return snap
}

func (s *snapshot) add(it *pebble.Iterator, err error) {
	if s.store.blow(err); err == nil {
		s.iters = append(s.iters, it)
	}
}

// idle returns an iterator that no scan is using, or nil after a failure.
func (s *snapshot) idle(span kv.Span) *pebble.Iterator {
	if s.store.Err() == nil && s.depth == len(s.iters) {
		s.add(s.iters[0].Clone(pebble.CloneOptions{IterOptions: &allKeys}))
	}
	if s.store.Err() != nil {
		return nil
	}
	it := s.iters[s.depth]
	it.SetBounds(span.Start, span.End)
	return it
}

func (s *snapshot) Get(key []byte) []byte {
	if layout.IsEntry(key) {
		return s.store.entry(key)
	}
	for _, head := range s.heads {
		if bytes.Equal(head.key, key) {
			return head.value
		}
	}
	// The seek would go on through the key's run, but no further.
	s.bound = append(append(s.bound[:0], key...), 0)
	it := s.idle(kv.Span{End: s.bound})
	if it == nil {
		return nil
	}
	if !it.SeekPrefixGE(key) {
		s.store.blow(it.Error())
		return nil
	}
	return s.store.keep(it.ValueAndErr())
}

func (s *snapshot) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	scan := s.scan(span)
	for _, head := range s.heads {
		if span.Contains(head.key) {
			scan = with(head, scan)
		}
	}
	return scan
}

// with puts a pair into a scan, in place of any with its key.
func with(p pair, scan pairs) pairs {
	return merge(func(yield func(key, value []byte) bool) { yield(p.key, p.value) }, scan)
}

func (s *snapshot) scan(span kv.Span) pairs {
	return s.store.withEntries(span, func(yield func(key, value []byte) bool) {
		if isEmpty(span) {
			return
		}
		if it := s.idle(span); it != nil {
			s.depth++
			s.store.walk(it, span, yield)
			s.depth--
		}
	})
}

func (s *snapshot) Close() error {
	for _, it := range s.iters {
		s.store.blow(it.Close())
	}
	s.iters = nil
	return s.store.Err()
}

// isEmpty also covers a span that ends before it starts, which Pebble must not see.
func isEmpty(span kv.Span) bool { return bytes.Compare(span.Start, span.End) >= 0 }

// keep returns a copy of a value that was found, which is nil only after an error.
func (s *Store) keep(value []byte, err error) []byte {
	if err != nil {
		s.blow(err)
		return nil
	}
	return append([]byte{}, value...)
}

// walk yields all that lies within the iterator's bounds, which are the span.
func (s *Store) walk(it *pebble.Iterator, span kv.Span, yield func(key, value []byte) bool) {
	for ok := first(it, span); ok; ok = it.Next() {
		value, err := it.ValueAndErr()
		if s.blow(err); s.Err() != nil || !yield(it.Key(), value) {
			return
		}
	}
	s.blow(it.Error())
}

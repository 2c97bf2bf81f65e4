package memkv

import (
	"bytes"
	"iter"

	"github.com/lanternway/lethe/internal/base/kv"
)

type snapshot struct {
	store *Store
	tree  *tree
	err   error
}

func (s *snapshot) failed() bool {
	if s.err == nil {
		s.err = s.store.Err()
	}
	return s.err != nil
}

func (s *snapshot) Get(key []byte) []byte {
	if s.failed() {
		return nil
	}
	found, _ := s.tree.Get(pair{key: key})
	return found.value
}

func (s *snapshot) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) { s.scan(s.tree, span, yield) }
}

// scan lends out copies and wipes them after each turn, so that code which
// keeps one too long goes wrong here as it would on a real disk.
func (s *snapshot) scan(t *tree, span kv.Span, yield func(key, value []byte) bool) {
	if s.failed() {
		return
	}
	var lent []byte
	t.AscendRange(pair{key: span.Start}, pair{key: span.End}, func(p pair) bool {
		lent = append(append(lent[:0], p.key...), p.value...)
		more := yield(lent[:len(p.key):len(p.key)], lent[len(p.key):len(lent):len(lent)])
		clear(lent)
		return more && !s.failed()
	})
}

func (s *snapshot) Close() error {
	s.tree = nil // a later read panics
	return s.err
}

// A batch applies its writes to a copy of the store's tree as they come.
type batch struct {
	snapshot
	base   *tree
	writes []write
	kept   int // so many of those
}

// A write sets a key if it has a value, deletes a span if it has an end, and
// otherwise deletes a key.
type write struct{ key, value, end []byte }

func (w write) apply(t *tree) {
	switch {
	case w.value != nil:
		t.ReplaceOrInsert(pair{w.key, w.value})
	case w.end != nil:
		t.Clone().AscendRange(pair{key: w.key}, pair{key: w.end}, func(p pair) bool {
			t.Delete(p)
			return true
		})
	default:
		t.Delete(pair{key: w.key})
	}
}

func applyAll(t *tree, writes []write) {
	for _, w := range writes {
		w.apply(t)
	}
}

func (b *batch) add(w write) {
	w.apply(b.tree)
	b.writes = append(b.writes, w)
}

func (b *batch) Set(key, value []byte) {
	both := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	b.add(write{key: both[:len(key)], value: both[len(key):]})
}

func (b *batch) Delete(key []byte) { b.add(write{key: bytes.Clone(key)}) }

func (b *batch) DeleteSpan(span kv.Span) {
	b.add(write{key: bytes.Clone(span.Start), end: append([]byte{}, span.End...)})
}

func (b *batch) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		b.catchUp()
		b.scan(b.tree.Clone(), span, yield)
	}
}

func (b *batch) Reset() {
	b.base, b.writes = nil, b.writes[:b.kept]
	b.catchUp()
}

func (b *batch) Keep() { b.kept = len(b.writes) }

// catchUp has the batch read what others have committed since it began, as a disk's does.
func (b *batch) catchUp() {
	b.store.mu.Lock()
	defer b.store.mu.Unlock()
	if b.base != b.store.current {
		b.base, b.tree = b.store.current, b.store.current.Clone()
		applyAll(b.tree, b.writes)
	}
}

func (b *batch) Get(key []byte) []byte {
	b.catchUp()
	return b.snapshot.Get(key)
}

func (b *batch) Discard() error { return b.Close() }

func (b *batch) Commit() error {
	s, next := b.store, b.tree
	if err := b.Close(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failing&Commits != 0 {
		return s.failure
	}
	if len(b.writes) == 0 {
		return nil
	}
	if s.current != b.base {
		next = s.current.Clone()
		applyAll(next, b.writes)
	}
	s.current, s.unsynced = next, append(s.unsynced, b.writes)
	return nil
}

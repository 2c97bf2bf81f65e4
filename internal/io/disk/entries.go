package disk

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

var logSpace = layout.Logs()

func mayHoldEntries(span kv.Span) bool {
	return bytes.Compare(span.Start, logSpace.End) < 0 && bytes.Compare(logSpace.Start, span.End) < 0 && !isEmpty(span)
}

// entry returns a Raft entry as last committed, or nil.
func (s *Store) entry(key []byte) []byte {
	if s.Err() != nil {
		return nil
	}
	if ref, ok := s.entries.find(key); ok {
		return s.fetch(ref, nil)
	}
	s.drain()
	return s.get(key)
}

// fetch reads an entry into the buffer. It returns nil if it has just been deleted.
func (s *Store) fetch(ref entryRef, buffer []byte) []byte {
	value := slices.Grow(buffer[:0], int(ref.size)+1)[:ref.size] // not nil
	err := s.log.read(value, ref.at)
	if errors.Is(err, errRemoved) { // since the ref was found
		s.drain()
		return s.get(ref.key[:])
	}
	if err = cmp.Or(err, ref.check(value)); err != nil {
		s.blow(err)
		return nil
	}
	return value
}

type pairs = iter.Seq2[[]byte, []byte]

// withEntries replaces the entries in a scan of a span with those last committed.
func (s *Store) withEntries(span kv.Span, scan pairs) pairs {
	if !mayHoldEntries(span) {
		return scan
	}
	return func(yield func(key, value []byte) bool) {
		if s.Err() != nil {
			return
		}
		// The refs come first: an entry loses its ref only once Pebble has it.
		refs := s.entries.within(span)
		s.drain()
		shed := only(true, s.scan(s.db, kv.Span{
			Start: slices.MaxFunc([][]byte{span.Start, logSpace.Start}, bytes.Compare),
			End:   slices.MinFunc([][]byte{span.End, logSpace.End}, bytes.Compare),
		}))
		merge(only(false, scan), merge(s.fetchAll(refs), shed))(yield)
	}
}

func (s *Store) fetchAll(refs []entryRef) pairs {
	return func(yield func(key, value []byte) bool) {
		var value []byte
		for i := range refs {
			if value = s.fetch(refs[i], value); s.Err() != nil || value != nil && !yield(refs[i].key[:], value) {
				return
			}
		}
	}
}

// only yields the entries of a scan, or the rest.
func only(entries bool, scan pairs) pairs {
	return func(yield func(key, value []byte) bool) {
		for key, value := range scan {
			if layout.IsEntry(key) == entries && !yield(key, value) {
				return
			}
		}
	}
}

// merge yields two scans in order. Of a key that both have, it takes the first's value.
func merge(first, second pairs) pairs {
	return func(yield func(key, value []byte) bool) {
		next, stop := iter.Pull2(second)
		defer stop()
		otherKey, otherValue, more := next()
		for key, value := range first {
			for ; more && bytes.Compare(otherKey, key) <= 0; otherKey, otherValue, more = next() {
				if !bytes.Equal(otherKey, key) && !yield(otherKey, otherValue) {
					return
				}
			}
			if !yield(key, value) {
				return
			}
		}
		for more && yield(otherKey, otherValue) {
			otherKey, otherValue, more = next()
		}
	}
}

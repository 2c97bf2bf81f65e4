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
	return merge(only(false, scan), s.entriesIn(span))
}

// entriesIn yields those of a span as last committed, from the commit log or from Pebble.
func (s *Store) entriesIn(span kv.Span) pairs {
	return func(yield func(key, value []byte) bool) {
		if s.Err() != nil || !mayHoldEntries(span) {
			return
		}
		// The refs come first: an entry loses its ref only once Pebble has it.
		refs := s.entries.within(span)
		s.drain()
		shed := only(true, s.scan(s.db, kv.Span{
			Start: slices.MaxFunc([][]byte{span.Start, logSpace.Start}, bytes.Compare),
			End:   slices.MinFunc([][]byte{span.End, logSpace.End}, bytes.Compare),
		}))
		merge(s.fetchAll(refs), shed)(yield)
	}
}

// fetchAll reads the entries that lie together at once.
func (s *Store) fetchAll(refs []entryRef) pairs {
	return func(yield func(key, value []byte) bool) {
		var near stretch
		var alone []byte
		for rest := refs; len(rest) > 0; rest = rest[len(near.refs):] {
			err := near.read(&s.log, rest)
			for _, ref := range near.refs {
				value := near.entry(ref)
				if err != nil || ref.check(value) != nil { // its file may have gone, or ended, since the refs were found
					alone = s.fetch(ref, alone)
					value = alone
				}
				if s.Err() != nil || value != nil && !yield(ref.key[:], value) {
					return
				}
			}
		}
	}
}

// A stretch is a part of the commit log, and the entries for which it was read.
type stretch struct {
	refs []entryRef
	data []byte
}

// read takes the first of the entries, and as many after it as lie close behind.
func (st *stretch) read(log *commitLog, refs []entryRef) error {
	const maxGapBytes, maxBytes = 16 << 10, 256 << 10
	start, n := refs[0].at, 1
	limit := min(start+maxBytes, log.endOfFile(start))
	for ; n < len(refs); n++ {
		end, next := refs[n-1].end(), refs[n]
		if next.at < end || next.at > end+maxGapBytes || next.end() > limit {
			break
		}
	}
	size := int(refs[n-1].end() - start)
	st.refs, st.data = refs[:n], slices.Grow(st.data[:0], size+1)[:size] // not nil
	return log.read(st.data, start)
}

func (st *stretch) entry(ref entryRef) []byte { return st.data[ref.at-st.refs[0].at:][:ref.size] }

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

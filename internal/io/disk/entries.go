package disk

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// entries finds the Raft entries that lie in the commit log. They hide any with
// the same keys in Pebble, which gets only those that outlive their file.
type entries struct {
	mu   sync.Mutex
	tree *btree.BTreeG[entryRef]
}

type entryRef struct {
	key            [layout.EntryKeyBytes]byte
	size, checksum uint32
	at             position
}

func newEntries() entries {
	return entries{tree: btree.NewG(16, func(a, b entryRef) bool { return string(a.key[:]) < string(b.key[:]) })}
}

// refTo returns a ref that sorts no later than any entry at or after the key.
func refTo(key []byte) (ref entryRef) {
	copy(ref.key[:], key)
	return ref
}

var logSpace = layout.Logs()

func mayHoldEntries(span kv.Span) bool {
	return bytes.Compare(span.Start, logSpace.End) < 0 && bytes.Compare(logSpace.Start, span.End) < 0 && !isEmpty(span)
}

// follow takes in the writes that lie at a position of the log.
func (e *entries) follow(ws *writes, at position) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, w := range ws.list {
		switch {
		case w.kind == deleteSpan:
			for _, ref := range e.within(ws.span(w)) {
				e.tree.Delete(ref)
			}
		case ws.setsEntry(w):
			ref := refTo(ws.key(w))
			ref.at, ref.size = at+position(w.keyEnd), w.end-w.keyEnd
			ref.checksum = checksum(ws.value(w), ref.at)
			e.tree.ReplaceOrInsert(ref)
		case layout.IsEntry(ws.key(w)):
			e.tree.Delete(refTo(ws.key(w)))
		}
	}
}

// within needs the lock.
func (e *entries) within(span kv.Span) (refs []entryRef) {
	if !mayHoldEntries(span) {
		return nil
	}
	e.tree.AscendGreaterOrEqual(refTo(span.Start), func(ref entryRef) bool {
		if span.Contains(ref.key[:]) {
			refs = append(refs, ref)
		}
		return bytes.Compare(ref.key[:], span.End) < 0
	})
	return refs
}

func (e *entries) find(key []byte) (entryRef, bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.tree.Get(refTo(key))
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
	return s.get(s.db, key)
}

// fetch reads an entry into the buffer. It returns nil if it has just been deleted.
func (s *Store) fetch(ref entryRef, buffer []byte) []byte {
	value := slices.Grow(buffer[:0], int(ref.size)+1)[:ref.size] // not nil
	err := s.log.read(value, ref.at)
	if errors.Is(err, errRemoved) { // since the ref was found
		s.drain()
		return s.get(s.db, ref.key[:])
	}
	if err == nil && checksum(value, ref.at) != ref.checksum {
		err = errors.New("it fails its checksum")
	}
	if err != nil {
		s.blow(fmt.Errorf("the Raft entry at position %x of the commit log: %w", ref.at, err))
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
		s.entries.mu.Lock()
		refs := s.entries.within(span)
		s.entries.mu.Unlock()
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

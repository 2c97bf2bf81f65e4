package memkv

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// Each append to a segment lies among the keys, so that a search of the whole store finds it too.

// changeDurably overtakes the batches that are not synced.
func (s *Store) changeDurably(w write) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failing&(Commits|Syncs) != 0 {
		return s.failure
	}
	s.current, s.synced = s.current.Clone(), s.synced.Clone()
	w.apply(s.current)
	w.apply(s.synced)
	return nil
}

// AppendSegment implements kv.Segments.
func (s *Store) AppendSegment(id, offset uint32, data []byte) error {
	return s.changeDurably(write{key: layout.SegmentPart(id, offset), value: bytes.Clone(data)})
}

// WipeSegment implements kv.Segments.
func (s *Store) WipeSegment(id uint32, stretches []kv.Stretch) error {
	snapshot := s.Snapshot()
	for key, value := range snapshot.Scan(kv.Span{Start: layout.SegmentPart(id, 0), End: layout.SegmentPart(id, math.MaxUint32)}) {
		_, start := layout.SegmentPartIn(key)
		within := func(offset uint32) int { return min(max(int(offset)-int(start), 0), len(value)) }
		wiped := bytes.Clone(value)
		for _, stretch := range stretches {
			clear(wiped[within(stretch.Offset):within(stretch.Offset+stretch.Size)])
		}
		if err := s.changeDurably(write{key: bytes.Clone(key), value: wiped}); err != nil {
			return cmp.Or(snapshot.Close(), err)
		}
	}
	return snapshot.Close()
}

// RemoveSegment implements kv.Segments.
func (s *Store) RemoveSegment(id uint32) error {
	return s.changeDurably(write{key: layout.SegmentPart(id, 0), end: layout.SegmentPart(id, math.MaxUint32)})
}

// ReadSegment implements kv.Segments, for what was appended at one time.
func (s *Store) ReadSegment(id, offset uint32, into []byte) error {
	s.mu.Lock()
	current, read := s.current, 0
	s.mu.Unlock()
	current.DescendRange(pair{key: layout.SegmentPart(id, offset)}, pair{key: layout.SegmentPart(id-1, math.MaxUint32)}, func(p pair) bool {
		_, start := layout.SegmentPartIn(p.key)
		read = copy(into, p.value[min(int(offset-start), len(p.value)):])
		return false
	})
	if err := s.Err(); err != nil || read == len(into) {
		return err
	}
	return fmt.Errorf("segment %d lacks %d bytes at %d", id, len(into), offset)
}

// NewScrubber implements kv.Segments.
func (s *Store) NewScrubber() kv.Scrubber { return &scrubber{store: s} }

// A scrubber wipes what it gets back, so that tests notice any later use.
type scrubber struct {
	store *Store
	lent  [][]byte
}

func (s *scrubber) Read(id, offset, size uint32) ([]byte, error) {
	value := make([]byte, size)
	s.lent = append(s.lent, value)
	return value, s.store.ReadSegment(id, offset, value)
}

func (s *scrubber) Release() {
	for _, value := range s.lent {
		clear(value)
	}
	s.lent = nil
}

// ExpectRead implements kv.Segments.
func (*Store) ExpectRead(_, _, _ uint32) {}

// Condemn implements kv.Segments.
func (s *Store) Condemn(cause error) {
	s.Fail(Reads|Commits|Syncs, fmt.Errorf("%w: %w", kv.ErrCorrupt, cause))
}

// ListSegments implements kv.Segments.
func (s *Store) ListSegments() (map[uint32]int64, error) {
	sizes, snapshot := map[uint32]int64{}, s.Snapshot()
	for key, value := range snapshot.Scan(layout.SegmentParts()) {
		id, _ := layout.SegmentPartIn(key)
		sizes[id] += int64(len(value))
	}
	return sizes, snapshot.Close()
}

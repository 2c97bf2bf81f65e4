package disk

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
)

// A scrubber reads segments past the kernel's cache. A trip to the device costs as much as copying 100 KB, and values
// that were written together are mostly read together. So a read that goes on from a window takes one of twice that size.
type scrubber struct {
	store   *Store
	windows []window // the least recently used first
	bytes   int

	// The buffers of former windows are spare from the next Release on.
	former, spare [][]byte
	idleBytes     int
}

// A window is some of a segment's bytes, which do not change while it lasts.
type window struct {
	segment uint32
	start   int64
	bytes   []byte
}

const (
	largestWindow               = 256 << 10
	mostWindows, mostScrubBytes = 64, 2 << 20
)

func (w *window) end() int64 { return w.start + int64(len(w.bytes)) }

// NewScrubber implements kv.Segments.
func (s *Store) NewScrubber() kv.Scrubber { return &scrubber{store: s} }

func (s *scrubber) Read(id, offset, size uint32) ([]byte, error) {
	start, end := int64(offset), int64(offset)+int64(size)
	holds := func(w window) bool { return w.segment == id && w.start <= start && end <= w.end() }
	var w window
	if i := slices.IndexFunc(s.windows, holds); i >= 0 {
		w = s.take(i)
	} else if w = s.load(id, start, end); !holds(w) {
		value := make([]byte, size) // the ordinary way, which also reports any failure
		return value, s.store.ReadSegment(id, offset, value)
	}
	s.keep(w)
	return w.bytes[start-w.start:][:size:size], s.store.Err()
}

func (s *scrubber) load(id uint32, start, end int64) window {
	start, end = s.widen(id, start, end)
	start &^= blockBytes - 1
	w := window{id, start, s.buffer(int(wholeBlocks(end - start)))}
	read := 0
	if s.store.segments.real {
		read = readDirectly(s.store.segments.path(id), w.bytes, start)
	}
	w.bytes = w.bytes[:read]
	return w
}

// widen adds what lies ahead, if the stretch is next to a window.
func (s *scrubber) widen(id uint32, start, end int64) (int64, int64) {
	for _, w := range slices.Backward(s.windows) {
		size := min(2*int64(len(w.bytes)), largestWindow)
		switch {
		case w.segment != id || end < w.start-blockBytes || start > w.end()+blockBytes:
		case start < w.start:
			return max(min(start, end-size), 0), end
		default:
			return start, max(end, start+size)
		}
	}
	return start, end
}

func (s *scrubber) take(i int) window {
	w := s.windows[i]
	s.windows, s.bytes = slices.Delete(s.windows, i, i+1), s.bytes-cap(w.bytes)
	return w
}

func (s *scrubber) keep(w window) {
	s.windows, s.bytes = append(s.windows, w), s.bytes+cap(w.bytes)
	for len(s.windows) > mostWindows || s.bytes > mostScrubBytes {
		if buffer := s.take(0).bytes; s.idleBytes+cap(buffer) <= mostScrubBytes {
			s.former, s.idleBytes = append(s.former, buffer), s.idleBytes+cap(buffer)
		}
	}
}

func (s *scrubber) Release() {
	s.spare = append(s.spare, s.former...)
	clear(s.former)
	s.former = s.former[:0]
}

// buffer takes whole blocks. Go aligns those as a direct read needs.
func (s *scrubber) buffer(size int) []byte {
	i := slices.IndexFunc(s.spare, func(b []byte) bool { return size <= cap(b) && cap(b) <= 2*size })
	if i < 0 && len(s.spare) == 0 {
		return make([]byte, size)
	}
	buffer := s.spare[max(i, 0)] // one that does not fit makes way
	s.spare, s.idleBytes = slices.Delete(s.spare, max(i, 0), max(i, 0)+1), s.idleBytes-cap(buffer)
	if i < 0 {
		return make([]byte, size)
	}
	return buffer[:size]
}

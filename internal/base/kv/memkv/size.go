package memkv

import (
	"math"

	"github.com/lanternway/lethe/internal/base/kv"
)

// Size implements kv.Store. It is exact.
func (s *Store) Size(span kv.Span) (size uint64) {
	s.mu.Lock()
	current := s.current
	s.mu.Unlock()
	current.AscendRange(pair{key: span.Start}, pair{key: span.End}, func(p pair) bool {
		size += uint64(len(p.key) + len(p.value))
		return true
	})
	return size
}

// Free implements kv.Store. The disk is endless, unless SetFree says otherwise.
func (s *Store) Free() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return math.MaxUint64 - s.taken
}

// KeptBack implements kv.Store.
func (*Store) KeptBack() uint64 { return 0 }

// SetFree sets what Free returns. No write fails for it.
func (s *Store) SetFree(bytes uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken = math.MaxUint64 - bytes
}

// Behind implements kv.Store.
func (*Store) Behind() bool { return false }

package memkv

import "github.com/lanternway/lethe/internal/base/kv"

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

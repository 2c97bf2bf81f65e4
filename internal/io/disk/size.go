package disk

import "github.com/lanternway/lethe/internal/base/kv"

// Size implements kv.Store. It counts compressed tables, and not yet the writes
// that are still in memory.
func (s *Store) Size(span kv.Span) uint64 {
	if isEmpty(span) || s.Err() != nil {
		return 0
	}
	size, err := s.db.EstimateDiskUsage(span.Start, span.End)
	s.blow(err)
	return size
}

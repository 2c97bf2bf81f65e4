package disk

import "math"

// Free implements kv.Store. A file system that cannot tell is taken to have room.
func (s *Store) Free() uint64 {
	usage, err := s.log.fs.GetDiskUsage(s.log.dir)
	if err != nil {
		return math.MaxUint64
	}
	return usage.AvailBytes
}

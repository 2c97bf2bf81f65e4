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

// KeptBack implements kv.Store.
func (s *Store) KeptBack() uint64 {
	memTable, tables := s.backlog.memTableBytes, s.db.Metrics().Total().TablesSize
	// A compaction has its output beside its input. The largest is of level 0 and the next, until the last level outgrows those.
	compacting := min(tables, s.largestOfLevel0()+tables/8)
	// Flushes come before a file of the log can go.
	return uint64(compacting + 2*memTable + 2*int64(s.log.fileBytes))
}

func (s *Store) largestOfLevel0() int64 { return 16*s.backlog.memTableBytes + 128<<20 }

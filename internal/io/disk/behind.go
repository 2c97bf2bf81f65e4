package disk

import "sync/atomic"

// A backlog foresees Pebble's stalls, in which every drain waits, and so the node's loop.
// Pebble stalls at four memtables. If less than one is written during each flush, a flush takes
// at most two, and there are never four.
type backlog struct {
	memTableBytes int64
	flushing      atomic.Bool
	written       atomic.Int64 // since the last flush began
	stalled       atomic.Bool  // all the same
}

// keyOverhead is about what a memtable needs beside a key and its value.
const keyOverhead = 64

func (b *backlog) add(keys uint32, bytes int) { b.written.Add(int64(keys)*keyOverhead + int64(bytes)) }

func (b *backlog) beginFlush() {
	b.written.Store(0)
	b.flushing.Store(true)
}

// Behind implements kv.Store. It leaves a quarter of a memtable for the commits under way.
func (s *Store) Behind() bool {
	b := &s.backlog
	return b.stalled.Load() || b.flushing.Load() && b.written.Load() > b.memTableBytes*3/4 || s.log.count() > maxFiles
}

// memTableBytes is an eighth of the cache. But one drain should not fill a memtable, or a
// stall cannot be foreseen, so a small cache gives up to a quarter if that is enough.
func memTableBytes(cacheBytes int64) uint64 {
	size := min(max(cacheBytes/8, 256<<10), 64<<20)
	if cacheBytes/4 >= maxPendingBytes {
		size = max(size, min(cacheBytes/4, 4*maxPendingBytes))
	}
	return uint64(size)
}

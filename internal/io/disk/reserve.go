package disk

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A reserve is room on the disk that only the next start may use. A store must write before it
// can free anything, so without one a disk that had filled with garbage would stay full.
type reserve struct {
	fs    vfs.FS // not fused: the store does without a reserve that it cannot get
	dir   string
	bytes int64
}

const (
	reserveName = "reserve"
	reserveStep = 4 << 20
)

// reserveFor is enough for a flush, a compaction and the move of a segment. A store that
// is small has less to write, and less to free.
func reserveFor(storeBytes int64) int64 {
	return min(storeBytes/4, max(storeBytes/64, 128<<20)) / reserveStep * reserveStep
}

func (r *reserve) path() string { return r.fs.PathJoin(r.dir, reserveName) }

func (r *reserve) release() error {
	if err := r.fs.Remove(r.path()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// growReserve takes the room that is due, if as much again stays free.
func (s *Store) growReserve() {
	r := &s.reserve
	due := reserveFor(r.storeBytes())
	if due <= r.bytes || s.Free() < uint64(2*due-r.bytes) {
		return
	}
	if file, err := r.fs.OpenReadWrite(r.path(), vfs.WriteCategoryUnspecified); err == nil {
		if errors.Join(file.Preallocate(0, due), file.Sync(), file.Close()) == nil {
			r.bytes = due
		}
	}
}

func (r *reserve) storeBytes() (total int64) {
	names, _ := r.fs.List(r.dir) // any fault of the disk shows elsewhere
	for _, name := range names {
		if info, err := r.fs.Stat(r.fs.PathJoin(r.dir, name)); err == nil && name != reserveName {
			total += info.Size()
		}
	}
	return total
}

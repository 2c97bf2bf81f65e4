package disk

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// segments are files beside Pebble's. Up to maxOpen of them stay open, so that a read is one
// system call.
type segments struct {
	fs      vfs.FS
	dir     string
	maxOpen int
	real    bool // fs is the operating system's

	mu       sync.RWMutex
	open     map[uint32]*segmentFile
	removals uint64
}

// A segmentFile is closed by its last user. The list of open ones is a user too.
type segmentFile struct {
	vfs.File
	users atomic.Int32
}

func (f *segmentFile) release() error {
	if f.users.Add(-1) > 0 {
		return nil
	}
	return f.Close()
}

const segmentName = "rows-%08x.seg"

func (ss *segments) path(id uint32) string {
	return ss.fs.PathJoin(ss.dir, fmt.Sprintf(segmentName, id))
}

// reader returns a segment's file, which the caller releases.
func (ss *segments) reader(id uint32) (*segmentFile, error) {
	ss.mu.RLock()
	file, removals := ss.open[id], ss.removals
	if file != nil {
		defer ss.mu.RUnlock()
		file.users.Add(1)
		return file, nil
	}
	ss.mu.RUnlock()
	opened, err := ss.fs.Open(ss.path(id), vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	file = &segmentFile{File: opened}
	file.users.Add(1)
	ss.mu.Lock()
	defer ss.mu.Unlock()
	// One that was removed meanwhile would keep its bytes on the disk for good.
	if ss.removals == removals && ss.open[id] == nil && len(ss.open) < ss.maxOpen {
		ss.open[id] = file
		file.users.Add(1)
	}
	return file, nil
}

func (ss *segments) withFile(id uint32, use func(vfs.File) error) error {
	file, err := ss.reader(id)
	if err != nil {
		return err
	}
	return cmp.Or(use(file.File), file.release())
}

// forget follows a segment's removal.
func (ss *segments) forget(id uint32) error {
	ss.mu.Lock()
	file := ss.open[id]
	delete(ss.open, id)
	ss.removals++
	ss.mu.Unlock()
	if file == nil {
		return nil
	}
	return file.release()
}

func (ss *segments) read(id, offset uint32, into []byte) error {
	return ss.withFile(id, func(file vfs.File) error {
		if n, err := file.ReadAt(into, int64(offset)); n < len(into) {
			return err
		}
		return nil
	})
}

// AppendSegment implements kv.Segments.
func (s *Store) AppendSegment(id, offset uint32, data []byte) error {
	ss := &s.segments
	return s.await(func() error {
		file, err := ss.fs.OpenReadWrite(ss.path(id), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if offset == 0 {
			defer s.reserver.wake()
			err = syncDir(ss.fs, ss.dir)
		}
		_, notWritten := file.WriteAt(data, int64(offset))
		return cmp.Or(err, notWritten, file.SyncData(), file.Close())
	})
}

// ReadSegment implements kv.Segments.
func (s *Store) ReadSegment(id, offset uint32, into []byte) error {
	if err := s.segments.read(id, offset, into); err != nil {
		s.blow(fmt.Errorf("%s: %w", s.segments.path(id), err))
	}
	return s.Err()
}

// ExpectRead implements kv.Segments. It leaves any failure to the read itself.
func (s *Store) ExpectRead(id, offset, size uint32) {
	_ = s.segments.withFile(id, func(file vfs.File) error { return file.Prefetch(int64(offset), int64(size)) })
}

// Condemn implements kv.Segments.
func (s *Store) Condemn(cause error) { s.blow(cause) }

// RemoveSegment implements kv.Segments.
func (s *Store) RemoveSegment(id uint32) error {
	ss := &s.segments
	defer s.reserver.wake()
	return s.await(func() error { return cmp.Or(ss.fs.Remove(ss.path(id)), ss.forget(id), syncDir(ss.fs, ss.dir)) })
}

// ListSegments implements kv.Segments.
func (s *Store) ListSegments() (map[uint32]int64, error) {
	ss, sizes := &s.segments, map[uint32]int64{}
	return sizes, s.await(func() error {
		names, err := ss.fs.List(ss.dir)
		for _, name := range names {
			var id uint32
			if _, other := fmt.Sscanf(name, segmentName, &id); other != nil || name != fmt.Sprintf(segmentName, id) {
				continue
			}
			info, err := ss.fs.Stat(ss.path(id))
			if err != nil {
				return err
			}
			sizes[id] = info.Size()
		}
		return err
	})
}

func (ss *segments) close() (err error) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, file := range ss.open {
		err = errors.Join(err, file.release())
	}
	clear(ss.open)
	return err
}

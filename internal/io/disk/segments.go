package disk

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// segments are files beside Pebble's. Up to maxOpen of them stay open, so that a read is one
// system call.
type segments struct {
	fs      vfs.FS
	dir     string
	maxOpen int

	mu   sync.RWMutex
	open map[uint32]vfs.File
}

const segmentName = "rows-%08x.seg"

func (ss *segments) path(id uint32) string {
	return ss.fs.PathJoin(ss.dir, fmt.Sprintf(segmentName, id))
}

// reader returns a segment's file, which the caller closes unless it is kept.
func (ss *segments) reader(id uint32) (_ vfs.File, kept bool, _ error) {
	ss.mu.RLock()
	file := ss.open[id]
	ss.mu.RUnlock()
	if file != nil {
		return file, true, nil
	}
	file, err := ss.fs.Open(ss.path(id), vfs.RandomReadsOption)
	if err != nil {
		return nil, false, err
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if kept = ss.open[id] == nil && len(ss.open) < ss.maxOpen; kept {
		ss.open[id] = file
	}
	return file, kept, nil
}

func (ss *segments) withFile(id uint32, use func(vfs.File) error) error {
	file, kept, err := ss.reader(id)
	if err != nil {
		return err
	}
	if !kept {
		defer file.Close()
	}
	return use(file)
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
	ss.mu.Lock()
	if file := ss.open[id]; file != nil {
		s.blow(file.Close())
	}
	delete(ss.open, id)
	ss.mu.Unlock()
	defer s.reserver.wake()
	return s.await(func() error { return cmp.Or(ss.fs.Remove(ss.path(id)), syncDir(ss.fs, ss.dir)) })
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
		err = errors.Join(err, file.Close())
	}
	clear(ss.open)
	return err
}

package disk

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// segments are files beside Pebble's. They stay open, so that a read is one system call.
type segments struct {
	fs  vfs.FS
	dir string

	mu   sync.RWMutex
	open map[uint32]*segment
}

type segment struct{ reader, writer vfs.File }

const segmentName = "rows-%08x.seg"

func (ss *segments) path(id uint32) string {
	return ss.fs.PathJoin(ss.dir, fmt.Sprintf(segmentName, id))
}

func (ss *segments) get(id uint32) (*segment, error) {
	ss.mu.RLock()
	seg := ss.open[id]
	ss.mu.RUnlock()
	if seg != nil {
		return seg, nil
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.open[id] == nil {
		reader, err := ss.fs.Open(ss.path(id), vfs.RandomReadsOption)
		if err != nil {
			return nil, err
		}
		ss.open[id] = &segment{reader: reader}
	}
	return ss.open[id], nil
}

// AppendSegment implements kv.Segments.
func (s *Store) AppendSegment(id, offset uint32, data []byte) error {
	ss := &s.segments
	return s.await(func() (err error) {
		var created vfs.File
		if offset == 0 {
			defer s.reserver.wake()
			if created, err = ss.fs.Create(ss.path(id), vfs.WriteCategoryUnspecified); err == nil {
				err = syncDir(ss.fs, ss.dir)
			}
		}
		seg, notOpen := ss.get(id)
		if err = cmp.Or(err, notOpen); err != nil {
			return err
		}
		seg.writer = cmp.Or(created, seg.writer)
		_, err = seg.writer.WriteAt(data, int64(offset))
		return cmp.Or(err, seg.writer.SyncData())
	})
}

// ReadSegment implements kv.Segments.
func (s *Store) ReadSegment(id, offset uint32, into []byte) error {
	seg, err := s.segments.get(id)
	if err == nil {
		var n int
		if n, err = seg.reader.ReadAt(into, int64(offset)); n == len(into) {
			return s.Err()
		}
	}
	s.blow(fmt.Errorf("%s: %w", s.segments.path(id), err))
	return s.Err()
}

// Condemn implements kv.Segments.
func (s *Store) Condemn(cause error) { s.blow(cause) }

// RemoveSegment implements kv.Segments.
func (s *Store) RemoveSegment(id uint32) error {
	ss := &s.segments
	ss.mu.Lock()
	seg := ss.open[id]
	delete(ss.open, id)
	ss.mu.Unlock()
	defer s.reserver.wake()
	return s.await(func() error { return cmp.Or(seg.close(), ss.fs.Remove(ss.path(id)), syncDir(ss.fs, ss.dir)) })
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

func (seg *segment) close() (err error) {
	if seg == nil {
		return nil
	}
	if seg.writer != nil {
		err = seg.writer.Close()
	}
	return errors.Join(err, seg.reader.Close())
}

func (ss *segments) close() (err error) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, seg := range ss.open {
		err = errors.Join(err, seg.close())
	}
	clear(ss.open)
	return err
}

package disk

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv"
)

// A hole frees its blocks, but also changes where the file's lie. That is not worth it for a few of them.
const leastHoleBytes = 4 * blockBytes

var zeros [64 << 10]byte

// WipeSegment implements kv.Segments. A torn write leaves the neighbours whole, since their bytes are written as they were.
func (s *Store) WipeSegment(id uint32, stretches []kv.Stretch) error {
	ss := &s.segments
	return s.await(func() error {
		file, err := ss.fs.OpenReadWrite(ss.path(id), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		for _, stretch := range stretches {
			err = cmp.Or(err, wipe(file, int64(stretch.Offset), int64(stretch.Size)))
		}
		return cmp.Or(err, file.Sync(), file.Close())
	})
}

func wipe(file vfs.File, offset, size int64) error {
	if size >= leastHoleBytes && file.Fd() != vfs.InvalidFd && punchHole(file.Fd(), offset, size) {
		return nil
	}
	for size > 0 {
		n, err := file.WriteAt(zeros[:min(size, int64(len(zeros)))], offset)
		if err != nil {
			return err
		}
		offset, size = offset+int64(n), size-int64(n)
	}
	return nil
}

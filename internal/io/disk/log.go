package disk

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/spare"
)

// A position counts the bytes of the commit log since the store was made.
type position uint64

// A commitLog is every commit, in files that are named after their first
// position. Each sync appends one frame. No file is used again.
type commitLog struct {
	fuse      *fuse
	fs        vfs.FS
	dir       string
	fileBytes position
	grown     func()        // called when a new file has begun
	direct    *directWriter // or nil

	mu    sync.Mutex
	frame []byte // the next, which begins at next
	next  position

	syncing sync.Mutex
	tail    *tail
	spare   []byte
	keepers [2]spare.Keeper // of frame and spare
	started startedSync
	written atomic.Uint64 // the files have every position before this

	listing sync.RWMutex
	files   []logFile // oldest first; the last is the tail
}

type logFile struct {
	start    position
	reader   vfs.File
	listedAt time.Time
}

const logName, draftName = "commits-%016x.log", "commits-next.log"

func (l *commitLog) path(start position) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf(logName, start))
}

// append returns where the data will lie, and how much now waits for a sync.
func (l *commitLog) append(data []byte) (at position, unsynced int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.frame) == 0 {
		l.frame = append(l.frame, make([]byte, frameHeader)...)
	}
	at = l.next + position(len(l.frame))
	l.frame = spare.Append(l.frame, data)
	return at, len(l.frame)
}

// sync returns once all that was appended before is durable, or the store has failed.
// It never halts.
func (l *commitLog) sync() error { return l.syncAndCut(l.fileBytes) }

// syncAndCut also begins a new file, if the tail has reached the given size.
func (l *commitLog) syncAndCut(size position) error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.finishStarted()
	if err := l.fuse.Err(); err != nil {
		return err
	}
	l.mu.Lock()
	frame, at, end := l.takeFrame()
	l.mu.Unlock()

	if len(frame) > 0 {
		seal(frame, at)
		if err := l.tail.write(frame); err != nil {
			return err
		}
		l.written.Store(uint64(end))
	}
	if l.tail == nil || end-l.tail.start < size { // Pebble also flushes during recovery
		return nil
	}
	defer l.grown()
	return l.fuse.await(func() error { return cmp.Or(l.tail.close(), l.begin(end)) })
}

// takeFrame needs both locks. The frame is good until the next is taken.
func (l *commitLog) takeFrame() (frame []byte, at, end position) {
	frame, at = l.frame, l.next
	l.frame, l.next, l.spare = l.spare, at+position(len(frame)), l.keepers[0].Emptied(frame)
	l.keepers[0], l.keepers[1] = l.keepers[1], l.keepers[0]
	return frame, at, l.next
}

// begin makes a new tail. If a file has its name, that is replaced in one step.
func (l *commitLog) begin(start position) error {
	draft := l.fs.PathJoin(l.dir, draftName)
	file, err := l.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.tail = &tail{fuse: l.fuse, file: file, start: start, ahead: min(int64(l.fileBytes/16), maxZerosAhead), direct: l.direct}
	l.written.Store(uint64(start))
	defer l.direct.openFile(l.path(start))
	return cmp.Or(l.fs.Rename(draft, l.path(start)), syncDir(l.fs, l.dir), l.list(start))
}

func (l *commitLog) list(start position) error {
	reader, err := l.fs.Open(l.path(start))
	if err == nil {
		l.listing.Lock()
		defer l.listing.Unlock()
		l.files = append(l.files, logFile{start, reader, time.Now()})
	}
	return err
}

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// listed returns the files as of now. They stay open until removeBefore.
func (l *commitLog) listed() []logFile {
	l.listing.RLock()
	defer l.listing.RUnlock()
	return slices.Clone(l.files)
}

func (l *commitLog) count() int {
	l.listing.RLock()
	defer l.listing.RUnlock()
	return len(l.files)
}

// endOfFile returns where the first file after a position begins.
func (l *commitLog) endOfFile(at position) position {
	l.listing.RLock()
	defer l.listing.RUnlock()
	for _, f := range l.files {
		if f.start > at {
			return f.start
		}
	}
	return unknown
}

var errRemoved = errors.New("that part of the commit log has been removed")

// read fills data from a position.
func (l *commitLog) read(data []byte, at position) error {
	if uint64(at)+uint64(len(data)) > l.written.Load() { // it is still in memory
		if err := l.sync(); err != nil {
			return err
		}
	}
	l.listing.RLock()
	defer l.listing.RUnlock()
	for _, f := range slices.Backward(l.files) {
		if f.start <= at {
			if n, err := f.reader.ReadAt(data, int64(at-f.start)); n < len(data) {
				return err
			}
			return nil
		}
	}
	return errRemoved
}

// removeBefore deletes the files that end at or before a position.
func (l *commitLog) removeBefore(first position) (err error) {
	l.listing.Lock()
	count := 0
	for count+1 < len(l.files) && l.files[count+1].start <= first {
		count++
	}
	old := l.files[:count]
	l.files = l.files[count:]
	l.listing.Unlock()
	for _, f := range old {
		err = errors.Join(err, f.reader.Close(), l.fs.Remove(l.path(f.start)))
	}
	return err
}

func (l *commitLog) close() (err error) {
	for _, f := range l.files {
		err = errors.Join(err, f.reader.Close())
	}
	if l.tail != nil {
		err = errors.Join(err, l.tail.close())
	}
	return errors.Join(err, l.direct.close())
}

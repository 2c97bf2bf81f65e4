package disk

import (
	"bufio"
	"cmp"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pebbleFS is the file system as Pebble sees it.
type pebbleFS struct {
	vfs.FS
	log *commitLog
}

// Create syncs the commit log first. A crash must not leave a commit's keys in a
// table, and lose its Raft entries with the log.
func (fs pebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.log.fuse.halt(fs.log.sync())
	// Pebble syncs the directory only once it has both a new manifest and the marker that
	// names it. A power loss before that could keep the marker alone.
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		fs.log.fuse.halt(syncDir(fs.FS, fs.PathDir(name)))
	}
	f, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return f, err
	}
	return newTableFile(f), nil
}

func (fs pebbleFS) Unwrap() vfs.FS { return fs.FS }

// A tableFile gathers writes, where Pebble would make a system call or two for each block.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newTableFile(f vfs.File) tableFile { return tableFile{f, bufio.NewWriterSize(f, 256<<10)} }

func (f tableFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }
func (f tableFile) Sync() error                 { return cmp.Or(f.buffer.Flush(), f.File.Sync()) }
func (f tableFile) SyncData() error             { return cmp.Or(f.buffer.Flush(), f.File.SyncData()) }
func (f tableFile) Close() error                { return cmp.Or(f.buffer.Flush(), f.File.Close()) }

func (f tableFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

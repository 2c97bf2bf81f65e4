package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// fusedFS keeps failed writes from Pebble, which answers them with endless
// retries, with panics that leave its locks held, and in one place with a crash
// that cannot be recovered. Instead the failure blows the fuse, and the goroutine
// that met it halts, as does each that tries to write afterwards.
type fusedFS struct {
	vfs.FS
	fuse *fuse
}

// guarded runs one change to the disk. It returns only if that succeeded.
func guarded[T any](f *fuse, change func() (T, error)) T {
	f.halt(nil)
	result, err := change()
	f.halt(err)
	return result
}

func (f *fuse) guard(change func() error) error {
	guarded(f, func() (struct{}, error) { return struct{}{}, change() })
	return nil
}

func (fs fusedFS) open(open func() (vfs.File, error)) (vfs.File, error) {
	return fusedFile{guarded(fs.fuse, open), fs.fuse}, nil
}

func (fs fusedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs fusedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, opts...) })
}

// OpenDir opens a directory so that it can be synced.
func (fs fusedFS) OpenDir(name string) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs fusedFS) Rename(oldName, newName string) error {
	return fs.fuse.guard(func() error { return fs.FS.Rename(oldName, newName) })
}

// Remove may fail harmlessly, but not run once the store is in doubt.
func (fs fusedFS) Remove(name string) error {
	fs.fuse.halt(nil)
	return fs.FS.Remove(name)
}

func (fs fusedFS) Unwrap() vfs.FS { return fs.FS }

type fusedFile struct {
	vfs.File
	fuse *fuse
}

func (f fusedFile) Write(p []byte) (int, error) {
	return guarded(f.fuse, func() (int, error) { return f.File.Write(p) }), nil
}

func (f fusedFile) WriteAt(p []byte, offset int64) (int, error) {
	return guarded(f.fuse, func() (int, error) { return f.File.WriteAt(p, offset) }), nil
}

func (f fusedFile) SyncTo(length int64) (fullSync bool, err error) {
	return guarded(f.fuse, func() (bool, error) { return f.File.SyncTo(length) }), nil
}

func (f fusedFile) Sync() error     { return f.fuse.guard(f.File.Sync) }
func (f fusedFile) SyncData() error { return f.fuse.guard(f.File.SyncData) }
func (f fusedFile) Close() error    { return f.fuse.guard(f.File.Close) }

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// A waitFS says when a read is about to wait for the device, which most do not.
type waitFS struct {
	vfs.FS
	beforeWait func()
}

func (fs waitFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if err != nil || f.Fd() == vfs.InvalidFd {
		return f, err
	}
	return &waitFile{f, fs.beforeWait}, nil
}

func (fs waitFS) Unwrap() vfs.FS { return fs.FS }

type waitFile struct {
	vfs.File
	beforeWait func()
}

func (f *waitFile) ReadAt(p []byte, offset int64) (int, error) {
	cached := readCached(f.Fd(), p, offset)
	if cached == len(p) {
		return cached, nil
	}
	f.beforeWait()
	n, err := f.File.ReadAt(p[cached:], offset+int64(cached))
	return cached + n, err
}

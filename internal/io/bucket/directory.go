package bucket

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/io/host"
)

// A directory is a target at a path, where a share may be mounted and unmounted at any
// moment. What lies under its mount point must neither take an object nor vouch for a
// missing one. So each call works through one open handle, of a directory that has the
// lineage, and that is the same as in the first call.
type directory struct {
	path     string
	watchdog *watchdog
	first    atomic.Pointer[fs.FileInfo]
}

// in runs a call on the directory's files. Only one that founds a target needs none there.
func (d *directory) in(founding bool, call func(files) error) error {
	return d.watchdog.run(func(progress func()) error {
		root, err := d.open(founding)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w; if %s is on a share, that may not be mounted", backup.ErrNoLineage, d.path)
		} else if err != nil {
			return err
		}
		defer root.Close()
		if err := d.checkSame(root); err != nil {
			return err
		}
		return call(files{root, progress})
	})
}

func (d *directory) open(founding bool) (*os.Root, error) {
	if founding {
		if err := host.MakeDir(d.path); err != nil {
			return nil, err
		}
	}
	root, err := os.OpenRoot(d.path)
	if err != nil || founding {
		return root, err
	}
	if _, err := root.Stat(backup.LineageName); err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return root, nil
}

func (d *directory) checkSame(root *os.Root) error {
	info, err := root.Stat(".")
	if err != nil {
		return err
	}
	if d.first.CompareAndSwap(nil, &info); !os.SameFile(info, *d.first.Load()) {
		return fmt.Errorf("%s has just been mounted, unmounted or replaced", d.path)
	}
	return nil
}

func (d *directory) Put(name string, data []byte) error {
	return d.in(false, func(f files) error { return f.put(name, data) })
}

func (d *directory) Swap(name string, old, data []byte) error {
	return d.in(name == backup.LineageName && old == nil, func(f files) error { return f.swap(name, old, data) })
}

// Check has nothing to ask: the snapshots of a file system cannot be seen from here.
func (d *directory) Check() error { return nil }

// TryWrite implements backup.Writable.
func (d *directory) TryWrite() error {
	name := "probe-" + rand.Text()
	return d.in(true, func(f files) error { return cmp.Or(f.put(name, nil), f.delete([]string{name})) })
}

func (d *directory) Get(names ...string) ([][]byte, error) {
	objects := make([][]byte, len(names))
	if err := d.in(false, func(f files) error { return f.get(names, objects) }); err != nil {
		return nil, err // an abandoned call may still fill them in
	}
	return objects, nil
}

func (d *directory) List(folder string) ([]string, error) {
	var names []string
	if err := d.in(false, func(f files) (err error) { names, err = f.list(folder); return err }); err != nil {
		return nil, err
	}
	return names, nil
}

func (d *directory) Delete(names ...string) error {
	return d.in(false, func(f files) error { return f.delete(names) })
}

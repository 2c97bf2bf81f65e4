package bucket

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/io/host"
)

// A directory keeps each object in a file. A write fills a draft beside it, and
// renames that. One that was cut short leaves its draft, which is listed so that
// it is deleted with the others.
//
// No lock would do for Swap, since its holder may pause for ever. A writer makes its
// draft before it compares, and whoever else changes the object first removes the
// drafts that are there. So a writer whose comparison is out of date has none to rename.
type directory string

const unfinished = "~"

func (d directory) path(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

func (d directory) Put(name string, data []byte) error {
	return d.write(name, data, func(string) error { return nil })
}

func (d directory) Swap(name string, old, data []byte) error {
	return d.write(name, data, func(draft string) error {
		if err := d.removeDrafts([]string{name}, draft); err != nil {
			return err
		}
		found, err := os.ReadFile(d.path(name))
		if unlessMissing(err) == nil && !bytes.Equal(found, old) {
			return backup.ErrChanged
		}
		return unlessMissing(err)
	})
}

// Check has nothing to ask: the snapshots of a file system cannot be seen from here.
func (d directory) Check() error { return nil }

// write calls admit while the draft is still empty.
func (d directory) write(name string, data []byte, admit func(draft string) error) error {
	// If a share has been unmounted, rows must not go under its mount point, where no retention reaches.
	if _, err := os.Stat(string(d)); err != nil && !backup.IsFirst(name) {
		return err
	}
	final := d.path(name)
	dir := filepath.Dir(final)
	if err := host.MakeDir(dir); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, unfinished+path.Base(name)+unfinished+"*")
	if err != nil {
		return err
	}
	if err = admit(filepath.Base(file.Name())); err == nil {
		_, err = file.Write(data)
		err = errors.Join(err, file.Sync())
	}
	if err = errors.Join(err, file.Close()); err == nil {
		if err = os.Rename(file.Name(), final); errors.Is(err, fs.ErrNotExist) {
			err = backup.ErrChanged
		}
	}
	if err != nil {
		return errors.Join(err, d.remove(path.Join(path.Dir(name), filepath.Base(file.Name()))))
	}
	return host.Sync(dir)
}

// removeDrafts removes those of some objects, but for one.
func (d directory) removeDrafts(names []string, except string) error {
	wanted, dirs := map[string]bool{}, map[string]bool{}
	for _, name := range names {
		wanted[name], dirs[path.Dir(name)] = true, true
	}
	for dir := range dirs {
		entries, err := os.ReadDir(d.path(dir))
		for _, entry := range entries {
			parts := strings.Split(entry.Name(), unfinished)
			if err == nil && len(parts) == 3 && wanted[path.Join(dir, parts[1])] && entry.Name() != except {
				err = unlessMissing(os.Remove(d.path(path.Join(dir, entry.Name()))))
			}
		}
		if err := unlessMissing(err); err != nil {
			return err
		}
	}
	return nil
}

func (d directory) Get(names ...string) ([][]byte, error) {
	objects := make([][]byte, len(names))
	return objects, each(names, func(i int, name string) (err error) {
		objects[i], err = os.ReadFile(d.path(name))
		return unlessMissing(err)
	})
}

func (d directory) List(folder string) (names []string, _ error) {
	entries, err := os.ReadDir(d.path(folder))
	for _, entry := range entries {
		if names = append(names, folder+entry.Name()); entry.IsDir() {
			names[len(names)-1] += "/"
		}
	}
	slices.Sort(names)
	return names, unlessMissing(err)
}

// Delete removes the objects so that no comparison passes any more, then the drafts
// of those that have passed, and then what one of them has renamed meanwhile.
func (d directory) Delete(names ...string) error {
	for _, name := range names {
		if err := unlessMissing(os.Remove(d.path(name))); err != nil {
			return err
		}
	}
	if err := d.removeDrafts(names, ""); err != nil {
		return err
	}
	return d.remove(names...)
}

func (d directory) remove(names ...string) error {
	touched := map[string]bool{}
	for _, name := range names {
		if err := unlessMissing(os.Remove(d.path(name))); err != nil {
			return err
		}
		// Directories go with their last file.
		dir := path.Dir(name)
		for dir != "." && os.Remove(d.path(dir)) == nil {
			dir = path.Dir(dir)
		}
		touched[dir] = true
	}
	for dir := range touched {
		if err := unlessMissing(host.Sync(d.path(dir))); err != nil {
			return err
		}
	}
	return nil
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

package bucket

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/lanternway/lethe/internal/backup"
)

// A directory keeps each object in a file. A write that was cut short leaves a
// file beside it, which is listed so that it is deleted with the others.
type directory string

const unfinished = "~"

func (d directory) path(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

func (d directory) Put(name string, data []byte) error {
	// If a share has been unmounted, rows must not go under its mount point, where no retention reaches.
	if _, err := os.Stat(string(d)); err != nil && !backup.IsFirst(name) {
		return err
	}
	final := d.path(name)
	dir := filepath.Dir(final)
	if err := makeDir(dir); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, unfinished+"*")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), final)
	}
	if err != nil {
		os.Remove(file.Name())
		return err
	}
	return syncDir(dir)
}

// makeDir makes a directory and its parents durably.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := makeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(parent)
}

func syncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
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

func (d directory) Delete(names ...string) error {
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
		if err := unlessMissing(syncDir(d.path(dir))); err != nil {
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

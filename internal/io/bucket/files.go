package bucket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/backup"
)

// files keeps each object in a file. A write fills a draft beside it, and
// renames that. One that was cut short leaves its draft, which is listed so that
// it is deleted with the others.
//
// No lock would do for swap, since its holder may pause for ever. A writer makes its
// draft before it compares, and whoever else changes the object first removes the
// drafts that are there. So a writer whose comparison is out of date has none to rename.
type files struct {
	root     *os.Root
	progress func() // tells the watchdog that a long call is getting on
}

const unfinished = "~"

func (f files) put(name string, data []byte) error {
	return f.write(name, data, func(string) error { return nil })
}

func (f files) swap(name string, old, data []byte) error {
	return f.write(name, data, func(draft string) error {
		if err := f.removeDrafts([]string{name}, draft); err != nil {
			return err
		}
		found, err := f.root.ReadFile(name)
		if unlessMissing(err) == nil && !bytes.Equal(found, old) {
			return backup.ErrChanged
		}
		return unlessMissing(err)
	})
}

// write calls admit while the draft is still empty.
func (f files) write(name string, data []byte, admit func(draft string) error) error {
	dir := path.Dir(name)
	if err := f.makeFolder(dir); err != nil {
		return err
	}
	draft := path.Join(dir, unfinished+path.Base(name)+unfinished+rand.Text())
	file, err := f.root.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return about(name, err)
	}
	if err = admit(draft); err == nil {
		_, err = file.Write(data)
		err = errors.Join(err, file.Sync())
	}
	if err = errors.Join(err, file.Close()); err == nil {
		if err = f.root.Rename(draft, name); errors.Is(err, fs.ErrNotExist) {
			err = backup.ErrChanged
		}
	}
	if err != nil {
		return errors.Join(about(name, err), f.remove(draft))
	}
	return syncDir(f.root.Open(dir))
}

// about names the object instead of its draft, so that a lasting failure reads the same each time.
func about(name string, err error) error {
	if failed, ok := errors.AsType[*fs.PathError](err); ok {
		return &fs.PathError{Op: "write", Path: name, Err: failed.Err}
	}
	return err
}

// removeDrafts removes those of some objects, but for one.
func (f files) removeDrafts(names []string, except string) error {
	wanted, dirs := map[string]bool{}, map[string]bool{}
	for _, name := range names {
		wanted[name], dirs[path.Dir(name)] = true, true
	}
	for dir := range dirs {
		entries, err := f.entries(dir+"/", false) // each write to a folder of parcels comes here
		for _, entry := range entries {
			parts := strings.Split(path.Base(entry), unfinished)
			if err == nil && len(parts) == 3 && wanted[path.Join(dir, parts[1])] && path.Clean(entry) != except {
				err = unlessMissing(f.root.Remove(entry))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// makeFolder makes a folder and its parents durably.
func (f files) makeFolder(dir string) error {
	if _, err := f.root.Stat(dir); dir == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := path.Dir(dir)
	if err := f.makeFolder(parent); err != nil {
		return err
	}
	if err := f.root.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(f.root.Open(parent))
}

func syncDir(dir *os.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f files) get(names []string, objects [][]byte) error {
	return each(names, func(i int, name string) (err error) {
		objects[i], err = f.root.ReadFile(name)
		f.progress()
		return unlessMissing(err)
	})
}

// list does without ReadDir, which drops a name that goes while it looks. It could so miss both an object and its successor.
func (f files) list(folder string) ([]string, error) { return f.entries(folder, true) }

// entries takes a system call for each if it is to mark the folders among them.
func (f files) entries(folder string, markFolders bool) (names []string, _ error) {
	root, err := f.root.OpenRoot(path.Clean(folder))
	if err != nil {
		return nil, unlessMissing(err)
	}
	defer root.Close()
	dir, err := root.Open(".")
	if err != nil {
		return nil, unlessMissing(err)
	}
	defer dir.Close()
	for err == nil {
		var entries []string
		entries, err = dir.Readdirnames(1024)
		for _, entry := range entries {
			if names = append(names, folder+entry); !markFolders {
				continue
			}
			info, err := root.Lstat(entry)
			if unlessMissing(err) != nil {
				return nil, err
			}
			if err == nil && info.IsDir() {
				names[len(names)-1] += "/"
			}
		}
		f.progress()
	}
	if slices.Sort(names); errors.Is(err, io.EOF) {
		return names, nil
	}
	return nil, unlessMissing(err)
}

// delete removes the objects so that no comparison passes any more, then the drafts
// of those that have passed, and then what one of them has renamed meanwhile.
func (f files) delete(names []string) error {
	for _, name := range names {
		if err := f.unlink(name); err != nil {
			return err
		}
	}
	if err := f.removeDrafts(names, ""); err != nil {
		return err
	}
	return f.remove(names...)
}

// unlink passes over the name of a folder, which goes only once it is empty.
func (f files) unlink(name string) error {
	if f.progress(); strings.HasSuffix(name, "/") {
		return nil
	}
	return unlessMissing(f.root.Remove(name))
}

func (f files) remove(names ...string) error {
	touched := map[string]bool{}
	for _, name := range names {
		if err := f.unlink(name); err != nil {
			return err
		}
		// Directories go with their last file.
		dir := path.Dir(name)
		for dir != "." && f.root.Remove(dir) == nil {
			dir = path.Dir(dir)
		}
		touched[dir] = true
	}
	for dir := range touched {
		if err := unlessMissing(syncDir(f.root.Open(dir))); err != nil {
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

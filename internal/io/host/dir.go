package host

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// MakeDir makes a directory and its parents, for their owner only, as far as they are
// missing. A power loss afterwards keeps them.
func MakeDir(dir string) error { return makeDir(filepath.Clean(dir), Sync) }

func makeDir(dir string, sync func(path string) error) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := makeDir(parent, sync); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return sync(parent)
}

// ReplaceFile writes a file, for its owner only. A power loss leaves the old contents
// or the new, and afterwards the new.
func ReplaceFile(path string, data []byte) error { return replaceFile(path, data, Sync) }

func replaceFile(path string, data []byte, sync func(path string) error) error {
	draft := path + ".new"
	if err := os.WriteFile(draft, data, 0o600); err != nil {
		return err
	}
	if err := sync(draft); err != nil {
		return err
	}
	if err := os.Rename(draft, path); err != nil {
		return err
	}
	return sync(filepath.Dir(path))
}

// Sync makes a file's contents durable, or the names in a directory.
func Sync(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Package rawfiles searches a node's files for bytes, as someone with the disk could.
package rawfiles

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv/legible"
	"github.com/lanternway/lethe/internal/io/disk"
)

// Files maps paths to contents. All that is compressed in a file is added in the clear: a table's
// keys and values in every version, and a segment's pages whether or not anything leads to them.
type Files map[string][]byte

// Read takes in every file under a directory. It fails if a file has come or gone
// meanwhile, since bytes could slip by from one to another.
func Read(dir string) (Files, error) { return ReadFrom(vfs.Default, dir) }

// ReadFrom is Read on any file system.
func ReadFrom(fs vfs.FS, dir string) (Files, error) {
	files := Files{}
	paths, err := list(fs, dir)
	for i := 0; i < len(paths) && err == nil; i++ {
		files[paths[i]], err = ReadFile(fs, paths[i])
	}
	if after, _ := list(fs, dir); err == nil && !slices.Equal(paths, after) {
		err = errors.New("the directory keeps changing")
	}
	return files, err
}

// ReadFile returns the content of one, as Files has it. Of a table that is not whole it returns the raw bytes, with an error.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	raw, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	switch filepath.Ext(path) {
	case ".sst":
		return withPairs(raw)
	case ".seg":
		return legible.Segment(raw), nil
	}
	return raw, nil
}

func list(fs vfs.FS, dir string) (paths []string, _ error) {
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		info, err := fs.Stat(path)
		if err != nil {
			return nil, err
		}
		if info.IsDir() {
			below, err := list(fs, path)
			if err != nil {
				return nil, err
			}
			paths = append(paths, below...)
		} else if info.Mode().IsRegular() {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

func withPairs(raw []byte) ([]byte, error) {
	table, err := sstable.NewMemReader(raw, sstable.ReaderOptions{Comparer: disk.Comparer, KeySchemas: sstable.MakeKeySchemas(new(colblk.DefaultKeySchema(disk.Comparer, 16)))})
	if err != nil {
		return raw, err
	}
	defer table.Close()
	pairs, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	all := slices.Clone(raw)
	for pair := pairs.First(); pair != nil && err == nil; pair = pairs.Next() {
		var value []byte
		value, _, err = pair.Value(nil)
		all = append(append(all, pair.K.UserKey...), value...)
	}
	return all, errors.Join(err, pairs.Close())
}

// Holding returns the paths of the files that hold the text.
func (f Files) Holding(text string) (paths []string) {
	for path, content := range f {
		if bytes.Contains(content, []byte(text)) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

// HoldOnly fails if a file holds a dead text. It also fails unless it finds each live one,
// since a search that cannot read the files would pass for a purge.
func (f Files) HoldOnly(live, dead []string) (err error) {
	if len(live) == 0 {
		return errors.New("without a live text the search proves nothing")
	}
	for _, text := range live {
		if len(f.Holding(text)) == 0 {
			err = errors.Join(err, fmt.Errorf("%q lives, and the search cannot find it", text))
		}
	}
	for _, text := range dead {
		if paths := f.Holding(text); len(paths) > 0 {
			err = errors.Join(err, fmt.Errorf("%q is dead, and lies in %v", text, paths))
		}
	}
	return err
}

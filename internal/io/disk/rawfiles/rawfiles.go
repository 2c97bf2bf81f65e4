// Package rawfiles searches a node's files for bytes, as someone with the disk could.
package rawfiles

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/lanternway/lethe/internal/io/disk"
)

// Files maps paths to contents. A table's has all its keys and values added,
// decompressed and in every version.
type Files map[string][]byte

// Read takes in every file under a directory. It fails if a file has come or gone
// meanwhile, since bytes could slip by from one to another.
func Read(dir string) (Files, error) {
	files := Files{}
	paths, err := list(dir)
	for i := 0; i < len(paths) && err == nil; i++ {
		path := paths[i]
		if files[path], err = os.ReadFile(path); err == nil && filepath.Ext(path) == ".sst" {
			files[path], err = withPairs(files[path])
		}
	}
	if after, _ := list(dir); err == nil && !slices.Equal(paths, after) {
		err = errors.New("the directory keeps changing")
	}
	return files, err
}

func list(dir string) (paths []string, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

func withPairs(raw []byte) ([]byte, error) {
	table, err := sstable.NewMemReader(raw, sstable.ReaderOptions{Comparer: disk.Comparer, KeySchemas: sstable.MakeKeySchemas(new(colblk.DefaultKeySchema(disk.Comparer, 16)))})
	if err != nil {
		return nil, err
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

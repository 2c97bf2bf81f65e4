// Package membucket is a backup target in memory, for the simulator and for tests.
package membucket

import (
	"maps"
	"slices"
	"strings"
)

// A Bucket is objects by name. It is for one goroutine at a time.
type Bucket map[string][]byte

// Put implements backup.Bucket.
func (b Bucket) Put(name string, data []byte) error {
	b[name] = data
	return nil
}

// Get implements backup.Bucket.
func (b Bucket) Get(names ...string) (found [][]byte, _ error) {
	for _, name := range names {
		found = append(found, b[name])
	}
	return found, nil
}

// List implements backup.Bucket.
func (b Bucket) List(prefix string) ([]string, error) {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(b)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	slices.Sort(names)
	return names, nil
}

// Delete implements backup.Bucket.
func (b Bucket) Delete(names ...string) error {
	for _, name := range names {
		delete(b, name)
	}
	return nil
}

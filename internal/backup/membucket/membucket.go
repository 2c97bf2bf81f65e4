// Package membucket is a backup target in memory, for the simulator and for tests.
package membucket

import (
	"bytes"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/backup"
)

// A Bucket is objects by name. It is for one goroutine at a time.
type Bucket map[string][]byte

// Put implements backup.Bucket.
func (b Bucket) Put(name string, data []byte) error {
	b[name] = data
	return nil
}

// Swap implements backup.Bucket.
func (b Bucket) Swap(name string, old, data []byte) error {
	if !bytes.Equal(b[name], old) {
		return backup.ErrChanged
	}
	return b.Put(name, data)
}

// Check implements backup.Bucket.
func (b Bucket) Check() error { return nil }

// Get implements backup.Bucket.
func (b Bucket) Get(names ...string) (found [][]byte, _ error) {
	for _, name := range names {
		found = append(found, b[name])
	}
	return found, nil
}

// List implements backup.Bucket.
func (b Bucket) List(folder string) (names []string, _ error) {
	for name := range b {
		if within, ok := strings.CutPrefix(name, folder); ok {
			names = append(names, folder+strings.SplitAfter(within, "/")[0])
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// Delete implements backup.Bucket.
func (b Bucket) Delete(names ...string) error {
	for _, name := range names {
		delete(b, name)
	}
	return nil
}

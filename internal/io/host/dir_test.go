package host

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestEachNewDirectoryIsSyncedIntoItsParent(t *testing.T) {
	root := t.TempDir()
	var durable []string
	sync := func(dir string) error {
		entries, err := os.ReadDir(dir)
		for _, entry := range entries {
			durable = append(durable, entry.Name())
		}
		return err
	}
	for range 2 {
		if err := makeDir(filepath.Join(root, "lethe", "node"), sync); err != nil || !slices.Equal(durable, []string{"lethe", "node"}) {
			t.Fatalf("the syncs covered %v: %v", durable, err)
		}
	}
}

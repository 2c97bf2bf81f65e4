package host

import (
	"fmt"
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

func TestAReplacedFileIsSyncedBeforeItsNameAndItsNameAfter(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "member.json")
	var syncs []string
	sync := func(synced string) error {
		named, _ := os.ReadFile(path)
		draft, _ := os.ReadFile(synced)
		syncs = append(syncs, fmt.Sprintf("%s holds %q, the file %q", filepath.Base(synced), draft, named))
		return nil
	}
	want := []string{`member.json.new holds "ticket", the file ""`, filepath.Base(dir) + ` holds "", the file "ticket"`}
	if err := replaceFile(path, []byte("ticket"), sync); err != nil || !slices.Equal(syncs, want) {
		t.Fatalf("the syncs were %q: %v", syncs, err)
	}
}

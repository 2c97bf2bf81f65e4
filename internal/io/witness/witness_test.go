package witness

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func TestCountSurvivesTheProcessButNotTheBoot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "witness")
	reopen := func(boot byte, want uint64, wantOK bool) *Witness {
		t.Helper()
		w, err := open(path, [32]byte{boot})
		if err != nil {
			t.Fatal(err)
		}
		if count, ok := w.Load(); count != want || ok != wantOK {
			t.Fatalf("Load = %d, %v; want %d, %v", count, ok, want, wantOK)
		}
		return w
	}
	reopen(1, 0, false)
	reopen(1, 0, false).Store(0)
	reopen(1, 0, true).Store(7)
	reopen(1, 7, true)
	reopen(2, 0, false)
	reopen(2, 0, false).Store(3)
	reopen(2, 3, true)
}

func TestOnlyAPrivateFileIsTrusted(t *testing.T) {
	dir := t.TempDir()
	private, shared, link := filepath.Join(dir, "private"), filepath.Join(dir, "shared"), filepath.Join(dir, "link")
	if err := errors.Join(os.WriteFile(shared, nil, 0o600), os.Chmod(shared, 0o666), os.Symlink(private, link)); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(private); err != nil {
		t.Error(err)
	}
	for _, path := range []string{shared, link} {
		if _, err := Open(path); err == nil {
			t.Errorf("%s was accepted", path)
		}
	}
}

func TestOneFileForEachDirectoryAndNode(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	link := filepath.Join(other, "link")
	if err := os.Symlink(dir, link); err != nil {
		t.Fatal(err)
	}
	path := func(dir string, id wire.NodeID) string {
		path, err := Path("", dir, id)
		if err != nil {
			t.Fatal(err)
		}
		return path
	}
	t.Chdir(dir)
	if want := path(dir, 1); path(link, 1) != want || path(".", 1) != want {
		t.Error("one directory has two witnesses")
	}
	if path(dir, 1) == path(dir, 2) || path(dir, 1) == path(other, 1) {
		t.Error("two nodes share a witness")
	}
}

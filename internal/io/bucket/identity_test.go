package bucket_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
)

func TestADirectoryIsToldFromItsCopyButNotFromItselfRenamed(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "target")
	known, err := takeUp(t, dir).(backup.Identifier).Identity()
	if err != nil {
		t.Fatal(err)
	} else if known.Inode == 0 {
		t.Skipf("this file system keeps no inodes: %+v", known)
	}
	_ = os.Remove(filepath.Join(dir, "identity")) // as a sweep of empty folders would
	if err := os.CopyFS(dir+"-copy", os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(dir, dir+"-renamed"); err != nil {
		t.Fatal(err)
	}
	copied, renamed := backup.CheckIdentity(open(t, dir+"-copy"), known), backup.CheckIdentity(open(t, dir+"-renamed"), known)
	if copied == nil || renamed != nil {
		t.Errorf("the copy gives %v, and the directory itself %v", copied, renamed)
	}
}

func TestABucketIsToldFromItsCopy(t *testing.T) {
	target, copied := literalStore(t, `"%x"`, `"%x"`), literalStore(t, `"%x"`, `"%x"`)
	known, err := target.(backup.Identifier).Identity()
	if err != nil {
		t.Fatal(err)
	}
	objects, err := target.Get("identity/about")
	if err = errors.Join(err, copied.Put("identity/about", objects[0]), backup.CheckIdentity(target, known)); err != nil {
		t.Fatal(err)
	}
	if err := backup.CheckIdentity(copied, known); err == nil || !strings.Contains(err.Error(), "a copy") {
		t.Errorf("the copy gives %v", err)
	}
}

package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestOnlyAReadThatTheKernelsCacheLacksSaysThatItWaits(t *testing.T) {
	path, data := filepath.Join(t.TempDir(), "table"), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	waits := 0
	f, err := waitFS{vfs.Default, func() { waits++ }}.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	read := func(at, size int) (waited bool) {
		t.Helper()
		got, before := make([]byte, size), waits
		n, err := f.ReadAt(got, int64(at))
		if want := data[at:min(at+size, len(data))]; !bytes.Equal(got[:n], want) || errors.Is(err, io.EOF) != (n < size) {
			t.Fatalf("%d bytes at %d: got %d, or the wrong ones, and %v", size, at, n, err)
		}
		return waits > before
	}
	read(1, 600<<10)
	if !read(len(data)-10, 100) {
		t.Error("a read that the cache could not fill did not say that it waits")
	}
	if readCached(f.Fd(), make([]byte, 1), 0) == 0 {
		t.Skip("this file system cannot tell what is cached")
	}
	if read(5000, 8000) {
		t.Error("a read of the kernel's cache said that it waits")
	}
	if err := errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)); err != nil {
		t.Fatal(err)
	}
	read(500_000, 8000)
}

func TestAStoreSaysWhenItsReadsWait(t *testing.T) {
	var waits atomic.Int32
	dir, value := t.TempDir(), make([]byte, 1<<20)
	opts := new(Store).pebbleOptions(Options{BeforeWait: func() { waits.Add(1) }})
	path := filepath.Join(dir, "table")
	if err := os.WriteFile(path, value, 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := opts.FS.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	// No cache can fill a read that passes the file's end.
	if _, _ = f.ReadAt(value, 10); waits.Load() == 0 {
		t.Error("Pebble's reads do not reach BeforeWait")
	}
}

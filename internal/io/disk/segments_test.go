package disk_test

import (
	"errors"
	"maps"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/io/disk"
)

func TestSegmentsOutliveAPowerLossAndStayRemoved(t *testing.T) {
	fs := vfs.NewCrashableMem()
	open := func() *disk.Store {
		store, err := disk.Open("", disk.Options{FS: fs, CacheBytes: 1 << 20})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { store.Close() })
		return store
	}
	crash := func(want map[uint32]int64) *disk.Store {
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		store := open()
		if sizes, err := store.ListSegments(); err != nil || !maps.Equal(sizes, want) {
			t.Fatalf("the segments are %v, not %v: %v", sizes, want, err)
		}
		return store
	}
	store := open()
	if err := errors.Join(store.AppendSegment(1, 0, []byte("ab")), store.AppendSegment(2, 0, []byte("x")), store.AppendSegment(1, 2, []byte("cde"))); err != nil {
		t.Fatal(err)
	}
	store = crash(map[uint32]int64{1: 5, 2: 1})
	got := make([]byte, 3)
	if err := errors.Join(store.ReadSegment(1, 1, got), store.RemoveSegment(2)); err != nil || string(got) != "bcd" {
		t.Fatalf("it read %q: %v", got, err)
	}
	if err := crash(map[uint32]int64{1: 5}).ReadSegment(1, 3, got); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("a read past the end got %v", err)
	}
}

// A countedFS knows how many segments are open.
type countedFS struct {
	vfs.FS
	open *atomic.Int64
}

type countedFile struct {
	vfs.File
	open *atomic.Int64
}

func (fs countedFS) count(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(name, ".seg") {
		return f, err
	}
	fs.open.Add(1)
	return countedFile{f, fs.open}, nil
}

func (fs countedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	return fs.count(name, f, err)
}

func (fs countedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, opts...)
	return fs.count(name, f, err)
}

func (f countedFile) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

func TestSegmentsKeepWithinTheirDescriptors(t *testing.T) {
	fs := countedFS{vfs.NewMem(), new(atomic.Int64)}
	store, err := disk.Open(dir, disk.Options{FS: fs, CacheBytes: 1 << 20, OpenFiles: 20})
	must(t, err)
	for id := range uint32(100) {
		got := []byte{0}
		must(t, errors.Join(store.AppendSegment(id, 0, []byte{byte(id)}), store.ReadSegment(id, 0, got)))
		if got[0] != byte(id) || fs.open.Load() != int64(min(id+1, 10)) {
			t.Fatalf("segment %d has %v, and %d are open", id, got, fs.open.Load())
		}
	}
	if must(t, errors.Join(store.RemoveSegment(0), store.RemoveSegment(99), store.Close())); fs.open.Load() != 0 {
		t.Errorf("%d are left open", fs.open.Load())
	}
}

// An overtakenFS lets something happen just after a file is opened.
type overtakenFS struct {
	countedFS
	meanwhile *func()
}

func (fs overtakenFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.countedFS.Open(name, opts...)
	if strings.HasSuffix(name, ".seg") {
		(*fs.meanwhile)()
	}
	return f, err
}

func TestASegmentThatIsRemovedAsItIsOpenedDoesNotStayOpen(t *testing.T) {
	fs := overtakenFS{countedFS{vfs.NewMem(), new(atomic.Int64)}, new(func())}
	store := open(t, fs)
	defer store.Close()
	must(t, store.AppendSegment(1, 0, []byte("erased")))
	*fs.meanwhile = func() { must(t, store.RemoveSegment(1)) }
	if store.ExpectRead(1, 0, 6); fs.open.Load() != 0 {
		t.Error("it is still open")
	}
}

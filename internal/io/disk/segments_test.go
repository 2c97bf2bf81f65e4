package disk_test

import (
	"errors"
	"maps"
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

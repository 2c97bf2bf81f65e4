package disk_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/io/disk"
)

// wipeSome returns what segment 1 must then hold. Its stretches are short and long, and end inside blocks.
func wipeSome(t *testing.T, store *disk.Store) []byte {
	want := bytes.Repeat([]byte("bytes"), 60_000)
	must(t, store.AppendSegment(1, 0, want))
	must(t, store.ReadSegment(1, 0, make([]byte, len(want))))
	stretches := []kv.Stretch{{Offset: 0, Size: 3}, {Offset: 4000, Size: 200}, {Offset: 5001, Size: 150_000}, {Offset: 280_001, Size: 19_999}}
	must(t, store.WipeSegment(1, stretches))
	for _, s := range stretches {
		clear(want[s.Offset:][:s.Size])
	}
	return want
}

func expectSegment(t *testing.T, store *disk.Store, want []byte) {
	got := make([]byte, len(want))
	must(t, store.ReadSegment(1, 0, got))
	sizes, err := store.ListSegments()
	if must(t, err); !bytes.Equal(got, want) || sizes[1] != int64(len(want)) {
		t.Errorf("the segment has other bytes, %d of them", sizes[1])
	}
	must(t, store.Close())
}

func TestAWipeTakesJustItsStretches(t *testing.T) {
	store, err := disk.Open(t.TempDir(), disk.Options{CacheBytes: 4 << 20})
	must(t, err)
	expectSegment(t, store, wipeSome(t, store))
}

func TestAWipeOutlivesAPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := open(t, fs)
	want := wipeSome(t, store)
	expectSegment(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{})), want)
	must(t, store.Close())
}

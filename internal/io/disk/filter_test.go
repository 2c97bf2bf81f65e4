package disk_test

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/io/disk"
)

func nameKey(owner, name int) kv.Key {
	return kv.In(layout.OwnerSpace).Uint64(0).Uint64(uint64(owner)).Byte('i').Uint64(0).Uint64(uint64(name))
}

// Families are read while commits add to them, one outgrows its share of the
// filter, and the filter fills up several times.
func TestFilterHidesNoKey(t *testing.T) {
	store, err := disk.Open(dir, disk.Options{FS: vfs.NewMem(), CacheBytes: 1 << 20})
	must(t, err)
	random, want, spared := rand.New(rand.NewPCG(1, 4)), map[string][]byte{}, 0
	for n := range 60_000 {
		key := nameKey(n/40-random.IntN(8), random.IntN(60))
		if n%4 == 0 {
			key = nameKey(-100, random.IntN(20_000))
		}
		if disk.KnownAbsent(store, key) {
			spared++
		}
		b := store.Batch()
		if got := b.Get(key); !bytes.Equal(got, want[string(key)]) {
			t.Fatalf("get %d found %q, want %q", n, got, want[string(key)])
		}
		if want[string(key)] = []byte(strconv.Itoa(n)); n%7 == 0 {
			delete(want, string(key))
			b.Delete(key)
		} else {
			b.Set(key, want[string(key)])
		}
		if must(t, b.Commit()); n%50 == 0 {
			disk.ReadFamilies(store) // however the background is scheduled
		}
	}
	if must(t, store.Close()); spared < 5000 {
		t.Errorf("the filter spared only %d lookups", spared)
	}
}

package disk_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/disk"
)

// Tables that span all owners make a compaction that does, and its output may not fit in the reserve.
func TestOnATightDiskNoTableSpansMoreThanASliceOfTheOwners(t *testing.T) {
	for free, sliced := range map[int64]bool{100 << 20: true, 100 << 30: false} {
		d := smallDisk{vfs.NewCrashableMem(), new(atomic.Int64), new(atomic.Int64)}
		d.free.Store(free)
		store := open(t, d)
		b := store.Batch()
		for owner := range 256 {
			b.Set(fmt.Append(layout.Owner(memory.Hash{byte(owner)}).Start, "key"), []byte("value"))
		}
		must(t, b.Commit())
		must(t, disk.Flush(store))
		widest := 0
		for _, table := range disk.Tables(store) {
			first, _ := layout.PlaceOf(table.Smallest.UserKey)
			last, _ := layout.PlaceOf(table.Largest.UserKey)
			widest = max(widest, int(last[0]-first[0])+1)
		}
		if widest <= 256/16 != sliced {
			t.Errorf("with %d bytes free, a table spans %d of 256 owners", free, widest)
		}
		must(t, store.Close())
	}
}

package shard_test

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/wire"
)

// A crashingDisk keeps what a power loss after each commit would have left. It must
// look before each sync, and a write-back makes one.
type crashingDisk struct {
	*memkv.Store
	crashes []*memkv.Store
}

func (d *crashingDisk) Sync() error {
	for kept := range d.Unsynced() {
		d.crashes = append(d.crashes, d.PowerLoss(kept))
	}
	return d.Store.Sync()
}

// recordCrashes restarts the bench on a crashingDisk, and keeps its log from here on.
func (b *bench) recordCrashes() *crashingDisk {
	disk := &crashingDisk{Store: b.store.engine.(*memkv.Store)}
	must(0, disk.Store.Sync())
	b.store, b.log = storeOn(disk, small), []wire.Entry{}
	b.reload()
	return disk
}

// replaysFromAnyCrash cuts the power after each commit, of an entry or of a write-back,
// and applies the rest of the log again.
func (b *bench) replaysFromAnyCrash(disk *crashingDisk) {
	must(0, disk.Sync())
	want, replayed := b.dump(allState...), map[int]bool{}
	for commit, image := range disk.crashes {
		crashed := &replica{TB: b.TB, store: storeOn(image, small), id: b.id}
		crashed.reload()
		left := slices.DeleteFunc(slices.Clone(b.log), func(e wire.Entry) bool { return e.Time <= crashed.state.Time() })
		crashed.index, replayed[len(left)] = b.index-uint64(len(left)), true
		for _, e := range left {
			crashed.apply(e.Time, &e)
		}
		if !slices.Equal(crashed.dump(allState...), want) {
			b.Fatalf("replay from commit %d ends differently", commit)
		}
	}
	for i := range b.log {
		if !replayed[len(b.log)-i] {
			b.Errorf("no crash came just before entry %d of %d", i, len(b.log))
		}
	}
}

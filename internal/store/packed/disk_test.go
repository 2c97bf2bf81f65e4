package packed

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/disk"
)

// The real store holds commits back from Pebble, and its segments are files that go away. Each batch
// here stays open over many write-backs and removals, and over commits to owners that it has yet to read.
func TestLongBatchesOnARealStoreBesideWriteBacks(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			keys := must(disk.Open("", disk.Options{FS: vfs.NewMem(), CacheBytes: 1 << 20}))
			defer keys.Close()
			tr := &trial{T: t, random: rand.New(rand.NewPCG(seed, 0)), model: model{now: 1}}
			tr.store = must(Open(keys, Options{PageBytes: 128, MemoryBytes: 12 << 10}))
			for range 10 {
				tr.longBatch()
				for _, place := range places {
					snapshot := tr.store.SnapshotOf(place)
					tr.check(errors.Join(tr.checkSome(snapshot, tr.model, place), snapshot.Close()))
				}
			}
		})
	}
}

func (t *trial) longBatch() {
	b, ahead := t.store.Batch(), t.random.Perm(len(places))
	filler := layout.ValuePart.Key(memory.Hash{1}, 1)
	for range t.random.IntN(2) * 3000 {
		b.Set(filler, nil)
	}
	for i, at := range ahead {
		place := places[at]
		for range b.Scan(layout.Owner(place)) {
		}
		t.besideABatch(ahead[i+1:])
		t.check(t.checkSome(b, t.model, place))
		t.besideABatch(ahead[i+1:])
		t.check(t.model.differs(b, t.model.all(place)))
		var scanned []byte
		for key, value := range b.Scan(layout.Owner(place)) {
			if layout.IsEraseState(key) {
				scanned = bytes.Clone(value)
			}
		}
		if want := t.model.owners[place].state; !bytes.Equal(scanned, want) {
			t.Fatalf("a scan finds the erase state %q, not %q", scanned, want)
		}
	}
	t.check(b.Commit())
}

// besideABatch changes some owners, and has write-back move what it will.
func (t *trial) besideABatch(owners []int) {
	for _, at := range owners {
		b := t.store.Batch()
		t.model = t.model.editing(places[at])
		for range t.random.IntN(12) {
			t.change(b, t.model, places[at], 60)
		}
		t.check(b.Commit())
	}
	if t.random.IntN(4) > 0 {
		t.store.Scrub()
	}
	for t.store.HasJob() {
		t.check(t.store.NextJob(func(memory.Hash) memory.Time { return 1 }).Commit())
		t.check(t.store.RemoveLitter())
	}
}

package disk_test

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

func placeKey(n uint64) (kv.Place, kv.Key) {
	place := kv.Place{14: byte(n)}
	return place, kv.In(layout.OwnerSpace).Bytes(place[:]).Byte('a')
}

// Each reader's drains leave the other's place on its way into Pebble.
func TestSnapshotOfAPlaceHasEveryCommitToIt(t *testing.T) {
	store := open(t, vfs.NewMem())
	defer func() { must(t, store.Close()) }()
	var committed [2]atomic.Uint64
	var done atomic.Bool
	var readers sync.WaitGroup
	for n := range committed {
		readers.Go(func() {
			for place, key := placeKey(uint64(n)); !done.Load(); {
				want, snapshot := committed[n].Load(), store.SnapshotOf(place)
				got := snapshot.Get(key)
				if err := snapshot.Close(); err != nil || want > 0 && bytes.Compare(got, binary.BigEndian.AppendUint64(nil, want)) < 0 {
					t.Errorf("place %d has %x after commit %d (%v)", n, got, want, err)
					return
				}
			}
		})
	}
	for count := range uint64(20_000) {
		b := store.Batch()
		_, key := placeKey(count % 2)
		b.Set(key, binary.BigEndian.AppendUint64(nil, count))
		must(t, b.Commit())
		committed[count%2].Store(count)
	}
	done.Store(true)
	readers.Wait()
}

func TestSnapshotOfAPlaceHasASpanDeletedOverIt(t *testing.T) {
	store := open(t, vfs.NewMem())
	defer func() { must(t, store.Close()) }()
	place, key := placeKey(7)
	b := store.Batch()
	b.Set(key, []byte("x"))
	must(t, b.Commit())
	must(t, store.Snapshot().Close())

	b = store.Batch()
	b.DeleteSpan(kv.Under(kv.In(layout.OwnerSpace)))
	must(t, b.Commit())
	snapshot := store.SnapshotOf(place)
	if got := snapshot.Get(key); got != nil {
		t.Errorf("the key still has %q", got)
	}
	must(t, snapshot.Close())
}

func TestSnapshotOfAPlaceKeepsTheHeadsOfItsMoment(t *testing.T) {
	store := open(t, vfs.NewMem())
	defer func() { must(t, store.Close()) }()
	place := memory.Hash{7}
	set := func(value string, keys ...[]byte) {
		b := store.Batch()
		for _, key := range keys {
			b.Set(key, []byte(value))
		}
		b.DropEntries(1, 0, 5)
		must(t, b.Commit())
	}
	set("old", layout.EraseState(place), layout.Evidence(place, 1))
	must(t, store.Snapshot().Close())
	set("now", layout.EraseState(place), layout.Root(place))
	snapshot := store.SnapshotOf(kv.Place(place))
	if !store.HasPending() {
		t.Error("it has handed the writes to Pebble")
	}
	set("new", layout.EraseState(place), layout.Root(place))
	got := string(snapshot.Get(layout.Root(place)))
	for _, value := range snapshot.Scan(layout.Owner(place)) {
		got += " " + string(value)
	}
	if must(t, snapshot.Close()); got != "now now old" {
		t.Errorf("it finds %q", got)
	}
}

func TestEachScanOfABatchSeesTheCommitsBeforeIt(t *testing.T) {
	store := open(t, vfs.NewMem())
	defer store.Close()
	place, reader := memory.Hash{1}, store.Batch()
	for revision := range uint64(3) {
		key, b, found := layout.ValuePart.Key(place, revision), store.Batch(), false
		b.Set(key, nil)
		must(t, b.Commit())
		for range reader.Scan(kv.Under(key)) {
			found = true
		}
		if !found {
			t.Errorf("scan %d misses a commit", revision+1)
		}
	}
	must(t, reader.Discard())
}

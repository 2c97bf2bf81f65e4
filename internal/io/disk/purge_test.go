package disk_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/io/disk/disktest"
	"github.com/lanternway/lethe/internal/verify/longtest"
)

// Values are deleted in each way, after they have reached each depth of the store.
func TestPurgeTakesDeletedBytesOutOfEveryFile(t *testing.T) {
	longtest.Mark(t)
	dir := t.TempDir()
	store, err := disk.Open(dir, disk.Options{CacheBytes: 2 << 20})
	must(t, err)
	defer store.Close()
	random := rand.NewChaCha8([32]byte{})
	edit := func(change func(kv.Batch)) {
		b := store.Batch()
		change(b)
		must(t, b.Commit())
		must(t, store.Sync())
	}
	key := func(way byte, round int) kv.Key { return kv.In(way).Uint32(uint32(round)) }
	value := func(way byte, round int) string { return fmt.Sprintf("planted %c %d;", way, round) }

	const rounds, ways = 24, "dkos" // deleted, kept, overwritten, in a span
	for round := range rounds {
		edit(func(b kv.Batch) {
			for _, way := range []byte(ways) {
				b.Set(key(way, round), bytes.Repeat([]byte(value(way, round)), 20)) // which compresses
				for range 50 {
					filler := make([]byte, 1000)
					_, _ = random.Read(filler)
					b.Set(kv.In(way+1).Bytes(filler[:8]), filler)
				}
			}
		})
		if round == rounds/3 {
			must(t, store.Purge(nil))
		}
	}
	expect := func(when, present string) {
		t.Helper()
		files := disktest.Read(t, dir)
		for round := range rounds {
			for _, way := range []byte(ways) {
				if in := files.Holding(value(way, round)); len(in) > 0 != bytes.ContainsRune([]byte(present), rune(way)) {
					t.Errorf("%s, %q is in %v", when, value(way, round), in)
				}
			}
		}
	}
	expect("at first", ways)

	reader := store.Snapshot()
	edit(func(b kv.Batch) {
		b.DeleteSpan(kv.Under(kv.In('s')))
		for round := range rounds {
			b.Delete(key('d', round))
			b.Set(key('o', round), []byte("another"))
		}
	})
	purged := make(chan error)
	go func() { purged <- store.Purge(nil) }()
	select {
	case err := <-purged:
		t.Fatal("the purge ended while a snapshot held the old files:", err)
	case <-time.After(500 * time.Millisecond):
	}
	must(t, reader.Close())
	must(t, <-purged)
	expect("after the purge", "k")
}

// A snapshot keeps the input of each compaction beside its output.
func TestOnAFullDiskAPurgeCopiesLittleBesideASnapshot(t *testing.T) {
	const owners, valueBytes, free = 256, 32 << 10, 12 << 20
	d := smallDisk{vfs.NewCrashableMem(), new(atomic.Int64), new(atomic.Int64)}
	d.free.Store(100 << 20)
	store, random := open(t, d), rand.NewChaCha8([32]byte{})
	write := func(key string, size int) {
		b := store.Batch()
		for owner := range owners {
			value := make([]byte, size)
			_, _ = random.Read(value)
			b.Set(fmt.Append(layout.Owner(memory.Hash{byte(owner)}).Start, key), value)
		}
		must(t, b.Commit())
	}
	write("large", valueBytes)
	write("small", 1)
	must(t, store.Purge(nil))
	write("key", 1)
	write("small", 1)
	must(t, store.ShedLog())
	reader := store.Snapshot()
	d.free.Store(free)
	purged := make(chan error)
	go func() { purged <- store.Purge(nil) }()
	time.Sleep(time.Second)
	if copied := free - d.free.Load(); copied > owners*valueBytes/2 {
		t.Errorf("it has copied %d of %d bytes", copied, owners*valueBytes)
	}
	d.free.Store(100 << 20)
	must(t, reader.Close())
	must(t, <-purged)
	must(t, store.Close())
}

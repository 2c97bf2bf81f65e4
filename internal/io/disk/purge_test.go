package disk_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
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

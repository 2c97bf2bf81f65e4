package disk_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/verify/longtest"
)

// On a real file system frames are written past the kernel's cache, but for the
// longest, and entries are read through it.
func TestEveryWayOfWritingTheLogAgrees(t *testing.T) {
	longtest.Mark(t)
	random, dir := rand.New(rand.NewPCG(1, 1)), t.TempDir()
	var entries [][]byte
	expect := func(store *disk.Store, from int) {
		t.Helper()
		next := from
		must(t, store.ReadEntries(1, uint64(from), uint64(len(entries)), func(entry []byte) error {
			if !bytes.Equal(entry, entries[next]) {
				t.Fatalf("entry %d has changed", next)
			}
			next++
			return nil
		}))
		if next != len(entries) {
			t.Fatalf("%d of %d entries are there", next, len(entries))
		}
	}
	for range 3 {
		store, err := disk.Open(dir, disk.Options{CacheBytes: 32 << 20})
		must(t, err)
		expect(store, 0)
		for range 400 {
			size := 1 + random.IntN([]int{100, 100, 5000, 5000, 100_000}[random.IntN(5)])
			if random.IntN(200) == 0 {
				size += 5 << 20
			}
			entries = append(entries, bytes.Repeat([]byte{byte(1 + random.IntN(255))}, size))
			b := store.Batch()
			b.AppendEntry(1, uint64(len(entries)-1), entries[len(entries)-1])
			must(t, b.Commit())
			finish := func() {}
			if way := random.IntN(8); way > 3 {
				finish = startSync(t, store)
			} else if way > 0 {
				must(t, store.Sync())
			}
			if random.IntN(8) == 0 {
				expect(store, max(0, len(entries)-8))
			}
			finish()
		}
		expect(store, 0)
		must(t, store.Close())
	}
}

func startSync(t *testing.T, store *disk.Store) (finish func()) {
	done := make(chan error, 1)
	store.StartSync(func(err error) { done <- err })
	return func() {
		for ; len(done) == 0; runtime.Gosched() {
			store.PollSync()
		}
		must(t, <-done)
	}
}

func TestShortFramesDoNotLengthenTheLog(t *testing.T) {
	dir := t.TempDir()
	store, err := disk.Open(dir, disk.Options{})
	must(t, err)
	sizes := map[int64]bool{}
	for n := 1; n <= 100; n++ {
		must(t, commit(store, n))
		must(t, store.Sync())
		info, err := os.Stat(filepath.Join(dir, "commits-0000000000000000.log"))
		must(t, err)
		sizes[info.Size()] = true
	}
	if must(t, store.Close()); len(sizes) != 1 {
		t.Fatalf("the file had %d sizes", len(sizes))
	}
}

func TestTheLogWritesNoZerosBetweenLongFrames(t *testing.T) {
	dir := t.TempDir()
	store, err := disk.Open(dir, disk.Options{})
	must(t, err)
	defer store.Close()
	framed := 0
	zerosAfter := func(size int) int {
		b := store.Batch()
		b.AppendEntry(1, uint64(framed), bytes.Repeat([]byte{1}, size))
		must(t, b.Commit())
		must(t, store.Sync())
		info, err := os.Stat(filepath.Join(dir, "commits-0000000000000000.log"))
		must(t, err)
		framed += size
		return int(info.Size()) - framed
	}
	const aboutNone = 16 << 10
	for range 5 {
		if zerosAfter(200_000); zerosAfter(5000) > aboutNone {
			t.Fatal("a short frame has put zeros behind a long one")
		}
	}
	for range 20 {
		zerosAfter(5000)
	}
	if zerosAfter(5000) <= aboutNone {
		t.Error("the zeros have not come back with the short frames")
	}
}

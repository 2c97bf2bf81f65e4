package disk_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/io/disk"
)

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

const dir = "store"

// small makes a few hundred kilobytes enough for new logs, flushes and compactions.
func small(fs vfs.FS) disk.Options { return disk.Options{FS: fs, CacheBytes: 4 << 20} }

func open(t failer, fs vfs.FS) *disk.Store {
	t.Helper()
	store, err := disk.Open(dir, small(fs))
	must(t, err)
	return store
}

func contents(r kv.Reader) model {
	all := model{}
	for key, value := range r.Scan(kv.Under([]byte{'k'})) {
		all[string(key)] = string(value)
	}
	return all
}

// The tests of failures all write the same numbered batches, so that the state
// after any number of them is known.

const countKey = "k count"

// play makes the writes of batch n, the first being 1.
func play(n int, set func(key, value string), deleteUnder func(prefix string)) {
	random := rand.New(rand.NewPCG(uint64(n), 0))
	if n%50 == 0 {
		deleteUnder(fmt.Sprintf("k%02d", random.IntN(100)))
	}
	size := random.IntN(1000)
	if n%211 == 0 {
		size = 60_000 // too large for a memtable
	}
	for range 3 {
		set(fmt.Sprintf("k%04d", random.IntN(10_000)), strings.Repeat(strconv.Itoa(n%10), size))
	}
	set(countKey, strconv.Itoa(n))
}

func commit(store kv.Store, n int) error {
	b := store.Batch()
	play(n, func(key, value string) { b.Set([]byte(key), []byte(value)) },
		func(prefix string) { b.DeleteSpan(kv.Under([]byte(prefix))) })
	return b.Commit()
}

// survivors returns how many batches the store holds, and fails the test unless
// it holds exactly the first so many.
func survivors(t *testing.T, store kv.Store) (int, error) {
	t.Helper()
	snapshot := store.Snapshot()
	got := contents(snapshot)
	if err := snapshot.Close(); err != nil {
		return 0, err
	}
	count, _ := strconv.Atoi(got[countKey])
	want := model{}
	for n := 1; n <= count; n++ {
		play(n, func(key, value string) { want[key] = value }, func(prefix string) {
			maps.DeleteFunc(want, func(key, _ string) bool { return strings.HasPrefix(key, prefix) })
		})
	}
	if !maps.Equal(got, want) {
		t.Fatalf("the store has %d keys and is not the state after batch %d, which has %d", len(got), count, len(want))
	}
	return count, nil
}

// recovered opens what a failure left, and checks that it has all that was synced.
func recovered(t *testing.T, fs vfs.FS, synced int) (*disk.Store, int) {
	t.Helper()
	store := open(t, fs)
	count, err := survivors(t, store)
	if must(t, err); count < synced {
		t.Fatalf("%d batches survived, but %d were synced", count, synced)
	}
	return store, count
}

func TestPowerLossKeepsWholeBatchesInOrder(t *testing.T) {
	dropped := 0
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 1))
		fs := vfs.NewCrashableMem()
		store, count := recovered(t, fs, 0)
		for range 6 {
			synced := count // what a store opens with is durable
			for range random.IntN(400) {
				count++
				if must(t, commit(store, count)); random.IntN(40) == 0 {
					must(t, store.Sync())
					synced = count
				}
			}
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 90}[random.IntN(3)], RNG: random})
			must(t, store.Close())
			written := count
			store, count = recovered(t, fs, synced)
			dropped += written - count
		}
		must(t, store.Close())
	}
	if dropped == 0 {
		t.Fatal("no power loss dropped a batch, so nothing was tested")
	}
}

package disk_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/disk"
)

func TestIngestedKeysLieAboveEarlierCommitsAndOutliveAPowerLoss(t *testing.T) {
	for range 4 { // on a busy machine, Pebble's own flush may come before the power loss
		ingestAndLosePower(t)
	}
}

func ingestAndLosePower(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, want := open(t, fs), model{}
	defer store.Close()
	for n := 1; n <= 20; n++ {
		must(t, commit(store, n))
	}
	b := store.Batch()
	b.DeleteSpan(kv.Under([]byte{'k'}))
	must(t, b.Commit())

	var halfway *vfs.MemFS
	must(t, store.Ingest(func(yield func(key, value []byte) bool) {
		for i := range 5000 { // several tables
			key := fmt.Sprintf("k%04d", i)
			want[key] = fmt.Sprintf("%x", memory.Hasher{}.Owner(key))
			if yield([]byte(key), []byte(want[key])); i == 4000 {
				halfway = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			}
		}
	}))
	for name, fs := range map[string]*vfs.MemFS{"afterwards": fs.CrashClone(vfs.CrashCloneCfg{}), "halfway": halfway} {
		left := open(t, fs)
		snapshot := left.Snapshot()
		if got := contents(snapshot); name == "afterwards" && !maps.Equal(got, want) || name == "halfway" && len(got) > 0 {
			t.Errorf("a power loss %s leaves %d keys of %d", name, len(got), len(want))
		}
		must(t, snapshot.Close())
		must(t, left.Close())
		if names, _ := fs.List(dir); slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "ingest") }) {
			t.Errorf("a power loss %s leaves %v", name, names)
		}
	}
}

// The store is opened as a node does it.
func TestIngestedKeysPassTheFilter(t *testing.T) {
	store, err := disk.Open(t.TempDir(), disk.Options{CacheBytes: 4 << 20, BeforeWait: func() {}})
	must(t, err)
	defer store.Close()
	key := layout.Request(1, memory.Hash{1}, memory.Hash{2})
	get := func() []byte {
		b := store.Batch()
		defer func() { must(t, b.Commit()) }()
		return b.Get(key)
	}
	for !store.FilterLacks(key) {
		get()
	}
	must(t, store.Ingest(func(yield func(key, value []byte) bool) { yield(key, []byte("v")) }))
	if string(get()) != "v" {
		t.Error("the filter hides it")
	}
}

// ingestRound replaces all keys as the install of a snapshot does, and then says so through the log.
func ingestRound(t *testing.T, store kv.Store, round string) {
	b := store.Batch()
	b.DeleteSpan(kv.Under([]byte{'k'}))
	must(t, b.Commit())
	must(t, store.Ingest(func(yield func(key, value []byte) bool) { yield([]byte("k ingested"), []byte(round)) }))
	b = store.Batch()
	b.Set([]byte("k finished"), []byte(round))
	must(t, b.Commit())
	must(t, store.Sync())
}

// reopened fails the test if the store has finished an ingest, and lacks its key.
func reopened(t *testing.T, fs vfs.FS) error {
	store, err := disk.Open(dir, small(fs))
	if err != nil {
		return err
	}
	defer store.Close()
	snapshot := store.Snapshot()
	if got := contents(snapshot); got["k finished"] != "" && got["k finished"] != got["k ingested"] {
		t.Fatalf("the store has opened with %v", got)
	}
	return snapshot.Close()
}

func TestADamagedManifestDropsNoIngestUnnoticed(t *testing.T) {
	whole := vfs.NewCrashableMem()
	for _, round := range []string{"first", "second"} {
		store := open(t, whole)
		must(t, commit(store, 1))
		ingestRound(t, store, round)
		must(t, store.Close())
		withEachDamage(t, whole, func(fs *vfs.MemFS) { reopenTwice(t, fs) })
	}
}

// The store cannot tell what such damage has dropped, so its node must hear of it before the store is opened.
func TestADamagedManifestDropsNoIngestOfTheReleaseUnnoticed(t *testing.T) {
	whole := vfs.NewCrashableMem()
	store := open(t, whole)
	must(t, commit(store, 1))
	ingestRound(t, disk.Uncounting{Store: store}, "first")
	must(t, store.Close())
	if bad, err := disk.ManifestEndsBadly(dir, small(whole)); bad || err != nil {
		t.Fatalf("a sound manifest gets %v, %v", bad, err)
	}
	withEachDamage(t, whole, func(fs *vfs.MemFS) {
		if bad, err := disk.ManifestEndsBadly(dir, small(fs)); !bad {
			t.Fatalf("the damage is not noticed: %v", err)
		}
	})

	must(t, reopened(t, whole)) // from now on the store itself must notice
	withEachDamage(t, whole, func(fs *vfs.MemFS) { reopenTwice(t, fs) })
}

func withEachDamage(t *testing.T, whole *vfs.MemFS, check func(damaged *vfs.MemFS)) {
	names, err := whole.List(dir)
	must(t, err)
	manifest := whole.PathJoin(dir, slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") })))
	for at := range readFile(t, whole, manifest) {
		fs := copyOf(whole)
		data := readFile(t, fs, manifest)
		data[at] ^= 1
		writeFile(t, fs, manifest, data)
		check(fs)
	}
}

func reopenTwice(t *testing.T, fs *vfs.MemFS) {
	for range 2 { // the first try has written a new manifest
		if err := reopened(t, fs); err != nil && !errors.Is(err, disk.ErrCorrupt) {
			t.Fatal(err)
		}
		fs = copyOf(fs)
	}
}

func TestAPowerLossAtAnyStepOfAnIngestIsNoDamage(t *testing.T) {
	var mu sync.Mutex
	var left []*vfs.MemFS
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 4))
	store := open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			left = append(left, fs.CrashClone(vfs.CrashCloneCfg{}), fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}))
		}
		return nil
	})))
	ingestRound(t, store, "first")
	ingestRound(t, store, "second")
	must(t, store.Close())
	for _, fs := range left {
		must(t, reopened(t, fs))
	}
}

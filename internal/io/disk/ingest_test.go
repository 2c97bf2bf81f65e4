package disk_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/disk"
)

func TestIngestedKeysLieAboveEarlierCommitsAndOutliveAPowerLoss(t *testing.T) {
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

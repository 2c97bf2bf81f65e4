package disk_test

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/io/disk"
)

func groupKey(group int) kv.Key { return kv.In(layout.LogSpace).Uint64(uint64(group)) }

func entryKey(group, index int) kv.Key { return groupKey(group).Byte('e').Uint64(uint64(index)) }

// playRaft makes the writes of batch n: state, and Raft logs that grow, lose
// their tails and are trimmed. Group 0 is busy. The entries of the others outlive
// their files.
func playRaft(b kv.Batch, n int) {
	random := rand.New(rand.NewPCG(uint64(n), 2))
	value := bytes.Repeat([]byte(strconv.Itoa(n)), random.IntN(800))
	group := max(0, random.IntN(12)-9)
	switch some := random.IntN(n); random.IntN(60) {
	case 0:
		b.DeleteSpan(kv.Span{Start: entryKey(0, 0), End: entryKey(0, n-20)})
	case 1:
		b.DeleteSpan(kv.Span{Start: entryKey(group, some), End: entryKey(group, some+100)})
	case 2, 3, 4, 5:
		b.Delete(entryKey(1+n%2, some))
	case 6, 7, 8, 9:
		b.Set(entryKey(1+n%2, some), value)
	}
	b.Set(entryKey(group, n), value)
	b.Set(groupKey(group).Byte("ah"[n%2]), []byte(strconv.Itoa(n)))
	b.Set(kv.In('k').Uint32(uint32(random.IntN(200))), value)
	b.Set([]byte(countKey), []byte(strconv.Itoa(n)))
}

func commitRaft(t *testing.T, store kv.Store, n int) {
	b := store.Batch()
	playRaft(b, n)
	must(t, b.Commit())
}

// everything also checks that a scan is in order, and that gets agree with it.
func everything(t *testing.T, store kv.Store) model {
	snapshot, all, last := store.Snapshot(), model{}, ""
	for key, value := range snapshot.Scan(kv.Span{Start: []byte{'a'}, End: []byte{'z'}}) {
		if got := snapshot.Get(key); string(key) <= last || got == nil || !bytes.Equal(got, value) {
			t.Fatalf("a scan has %q after %q, with %d bytes where a get has %d", key, last, len(value), len(got))
		}
		last = string(key)
		all[last] = string(value)
	}
	must(t, snapshot.Close())
	return all
}

// expectPrefix returns how many of playRaft's batches the store holds.
func expectPrefix(t *testing.T, store kv.Store, atLeast int) int {
	t.Helper()
	got, want := everything(t, store), memkv.New()
	count, _ := strconv.Atoi(got[countKey])
	for n := 1; n <= count; n++ {
		commitRaft(t, want, n)
	}
	if count < atLeast || !maps.Equal(got, everything(t, want)) {
		t.Fatalf("the store is not the state after batch %d, or that is before batch %d", count, atLeast)
	}
	return count
}

func logFiles(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List(dir)
	must(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "commits-") })
}

// The power fails before changes to the disk that are drawn at random, so also in
// the middle of a flush, a recovery or the shedding of a file. It also fails just after each
// removal of a file of the commit log, where the disk keeps that removal and nothing else that is unsynced.
func TestPowerLossKeepsEntriesWithTheirState(t *testing.T) {
	type crash struct {
		fs     *vfs.MemFS
		synced int
	}
	var (
		mu      sync.Mutex
		crashes []crash
		synced  atomic.Int64
	)
	mem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 3))
	removals := 0
	fs := faulty(mem, func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind == errorfs.OpRemove && strings.Contains(op.Path, "commits-") {
			atLeast := int(synced.Load())
			left := mem.CrashClone(vfs.CrashCloneCfg{})
			crashes = append(crashes, crash{left, atLeast})
			removals++
			if err := left.Remove(op.Path); err != nil {
				t.Error(err)
			}
		}
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(30) == 0 {
			atLeast := int(synced.Load())
			crashes = append(crashes, crash{mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), atLeast})
		}
		return nil
	})
	store, err := disk.Open(dir, disk.Options{FS: fs, CacheBytes: 2 << 20})
	must(t, err)
	const batches = 2400
	for n := 1; n <= batches; n++ {
		switch commitRaft(t, store, n); {
		case n%1100 == 0:
			expectPrefix(t, store, n)
			must(t, store.Close())
			store, err = disk.Open(dir, disk.Options{FS: fs, CacheBytes: 2 << 20})
			must(t, err)
		case n%300 < 150 && n%10 == 0: // flushes overtake the syncs in between
			must(t, store.Sync())
			synced.Store(int64(n))
		}
	}
	expectPrefix(t, store, batches)
	must(t, store.Close())
	if files := logFiles(t, mem); slices.Contains(files, "commits-0000000000000000.log") {
		t.Errorf("the first of %d files was never shed", len(files))
	}
	if removals == 0 {
		t.Error("the power failed at no removal")
	}
	for _, c := range crashes {
		store := open(t, c.fs)
		expectPrefix(t, store, c.synced)
		must(t, store.Close())
	}
}

func TestFlushDoesNotOvertakeTheLog(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := open(t, fs)
	commitRaft(t, store, 1)
	must(t, disk.Flush(store))
	again := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	expectPrefix(t, again, 1)
	must(t, errors.Join(store.Close(), again.Close()))
}

func TestShedLogLeavesNoOldFile(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := open(t, fs)
	for n := 1; n <= 300; n++ {
		commitRaft(t, store, n)
	}
	must(t, store.ShedLog())
	left := fs.CrashClone(vfs.CrashCloneCfg{})
	if files := logFiles(t, left); len(files) != 1 || len(readFile(t, left, left.PathJoin(dir, files[0]))) > 0 {
		t.Errorf("want one empty file, got %q", files)
	}
	again := open(t, left)
	expectPrefix(t, store, 300)
	expectPrefix(t, again, 300)
	must(t, errors.Join(store.Close(), again.Close()))
}

func withRottenEntry(t *testing.T) *disk.Store {
	fs := vfs.NewMem()
	store := open(t, fs)
	b := store.Batch()
	b.Set(entryKey(1, 1), []byte("an entry"))
	must(t, errors.Join(b.Commit(), store.Sync()))

	path := fs.PathJoin(dir, logFiles(t, fs)[0])
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.WriteAt([]byte("A"), int64(bytes.Index(readFile(t, fs, path), []byte("an entry"))))
	must(t, errors.Join(err, f.Close()))
	return store
}

func TestEntryThatRotsIsNotShed(t *testing.T) {
	if err := withRottenEntry(t).ShedLog(); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("ShedLog = %v", err)
	}
}

func TestEntryThatRotsIsNoticed(t *testing.T) {
	snapshot := withRottenEntry(t).Snapshot()
	if got, err := snapshot.Get(entryKey(1, 1)), snapshot.Close(); got != nil || !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("Get = %q, and then %v", got, err)
	}
}

// A power loss may keep any of a directory's unsynced names, and lose the others.
func TestPowerLossDuringAStartLeavesAStoreThatOpens(t *testing.T) {
	mem := vfs.NewCrashableMem()
	store := open(t, mem)
	commitRaft(t, store, 1)
	must(t, errors.Join(store.Sync(), store.Close()))

	var (
		mu      sync.Mutex
		crashes []*vfs.MemFS
	)
	random := rand.New(rand.NewPCG(1, 3))
	store, err := disk.Open(dir, disk.Options{FS: faulty(mem, func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for i := 0; i < 20 && strings.Contains(op.Path, "marker."); i++ {
			crashes = append(crashes, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})})
	must(t, err)
	must(t, store.Close())
	if len(crashes) == 0 {
		t.Fatal("the start moved no marker")
	}
	for _, left := range crashes {
		store := open(t, left)
		expectPrefix(t, store, 1)
		must(t, store.Close())
	}
}

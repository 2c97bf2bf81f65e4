package disk_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/io/disk"
)

func faulty(fs vfs.FS, inject errorfs.InjectorFunc) vfs.FS { return errorfs.Wrap(fs, inject) }

func TestDiskErrorsStopTheStore(t *testing.T) {
	writes := []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileWriteAt}
	syncs := []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo}
	creates := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpReuseForWrite}
	for name, tc := range map[string]struct {
		ops   []errorfs.OpKind
		file  string
		cause syscall.Errno
		want  error
	}{
		"log write":      {writes, ".log", syscall.ENOSPC, disk.ErrFull},
		"log sync":       {syncs, ".log", syscall.EIO, disk.ErrFailed},
		"log creation":   {creates, ".log", syscall.ENOSPC, disk.ErrFull},
		"table write":    {writes, ".sst", syscall.EDQUOT, disk.ErrFull},
		"table sync":     {syncs, ".sst", syscall.EIO, disk.ErrFailed},
		"table creation": {creates, ".sst", syscall.EMFILE, disk.ErrFailed},
		"table read":     {[]errorfs.OpKind{errorfs.OpFileReadAt}, ".sst", syscall.EIO, disk.ErrFailed},
		"manifest write": {writes, "MANIFEST", syscall.ENOSPC, disk.ErrFull},
		"manifest sync":  {syncs, "MANIFEST", syscall.EIO, disk.ErrFailed},
	} {
		t.Run(name, func(t *testing.T) {
			// The error comes only once: a sync that works the second time proves nothing.
			var armed atomic.Bool
			mem := vfs.NewCrashableMem()
			store := open(t, faulty(mem, func(op errorfs.Op) error {
				if slices.Contains(tc.ops, op.Kind) && strings.Contains(op.Path, tc.file) && armed.Swap(false) {
					return tc.cause
				}
				return nil
			}))
			var synced atomic.Int64
			healthy := make(chan struct{})
			go func() {
				defer close(healthy)
				for n := 1; n < 20_000 && commit(store, n) == nil; n++ {
					if n%10 == 0 && store.Sync() == nil {
						synced.Store(int64(n))
					}
					armed.CompareAndSwap(false, n == 300)
				}
			}()
			select {
			case <-store.Failed():
			case <-healthy:
			}

			snapshot := store.Snapshot()
			if snapshot.Get([]byte(countKey)) != nil || len(contents(snapshot)) > 0 {
				t.Error("a failed store still answers")
			}
			for call, err := range map[string]error{
				"Err": store.Err(), "Snapshot": snapshot.Close(), "Commit": commit(store, 1), "Sync": store.Sync(), "Close": store.Close(),
			} {
				if !errors.Is(err, tc.want) || !errors.Is(err, tc.cause) {
					t.Errorf("%s returned %v, want %v: %v", call, err, tc.want, tc.cause)
				}
			}
			for _, unsynced := range []int{0, 100} {
				left := mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsynced, RNG: rand.New(rand.NewPCG(1, 1))})
				again, _ := recovered(t, left, int(synced.Load()))
				must(t, again.Close())
			}
		})
	}
}

func TestOpenOnAFullDisk(t *testing.T) {
	// Fail each write of Open in turn, until there are no more.
	for n := int32(1); ; n++ {
		mem := filled(t, 100)
		var writes atomic.Int32
		store, err := disk.Open(dir, small(faulty(mem, func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpCreate) && writes.Add(1) == n {
				return syscall.ENOSPC
			}
			return nil
		})))
		if err == nil {
			if err = store.Close(); err == nil && n > 3 {
				return
			}
		}
		if !errors.Is(err, disk.ErrFull) {
			t.Fatalf("write %d failed, and the store said: %v", n, err)
		}
		again, _ := recovered(t, mem.CrashClone(vfs.CrashCloneCfg{}), 100)
		must(t, again.Close())
	}
}

// filled returns the disk of a store that was closed after count batches.
func filled(t *testing.T, count int) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	store := open(t, fs)
	for n := 1; n <= count; n++ {
		if must(t, commit(store, n)); n%10 == 0 {
			must(t, store.Sync())
		}
	}
	must(t, store.Close())
	return fs
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	f, err := fs.Open(path)
	must(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	must(t, err)
	return data
}

func writeFile(t *testing.T, fs vfs.FS, path string, data []byte) {
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write(data)
	must(t, errors.Join(err, f.Close()))
}

func TestDamagedManifestLeavesNoHole(t *testing.T) {
	fs := vfs.NewMem()
	set := func(store kv.Store, key string) {
		b := store.Batch()
		b.Set([]byte(key), nil)
		must(t, b.Commit())
	}
	const manifest = dir + "/MANIFEST-000001"
	store := open(t, fs)
	set(store, "k in a table")
	recordOfFlush := len(readFile(t, fs, manifest))
	must(t, store.ShedLog()) // flushes, and deletes the first log
	set(store, "k in the log")
	must(t, store.Close())

	data := readFile(t, fs, manifest)
	data[recordOfFlush]++
	writeFile(t, fs, manifest, data)
	if _, err := disk.Open(dir, small(fs)); !errors.Is(err, disk.ErrCorrupt) || !strings.Contains(err.Error(), "missing") {
		t.Fatalf("Open = %v, want a complaint about missing writes", err)
	}
}

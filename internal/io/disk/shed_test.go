package disk_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/wire"
)

func TestMoreFilesAreKeptOnlyForTailsAndLongLogs(t *testing.T) {
	const few, many = 100, 100 << 10
	young, old := time.Now().Add(time.Hour), time.Now().Add(-time.Hour)
	for _, c := range []struct {
		group   wire.GroupID
		live    int // bytes in each file
		written int // files
		began   time.Time
		kept    int
	}{
		{1, few, 30, young, 4}, {1, many, 30, young, 30}, {1, many, 60, young, 40}, {1, many, 30, old, 16},
		{layout.TailLog, few, 30, young, 30}, {layout.TailLog, many, 60, young, 40}, {layout.TailLog, few, 30, old, 16},
	} {
		fs := vfs.NewMem()
		store := open(t, fs)
		release := disk.HoldShedding(store)
		for index := range uint64(c.written) {
			b := store.Batch()
			b.AppendEntry(c.group, index, make([]byte, c.live))
			b.AppendEntry(2, index, make([]byte, 300<<10)) // more than a file
			b.DropEntries(2, index, index+1)
			must(t, b.Commit())
			must(t, store.Sync())
		}
		disk.DateLogFiles(store, c.began)
		release()
		must(t, disk.ShedOldFiles(store))
		if files := len(logFiles(t, fs)); files < c.kept || files > c.kept+2 {
			t.Errorf("of %d files with %d bytes of log %d, %d are left", c.written, c.live, c.group, files)
		}
		must(t, store.Close())
	}
}

// fillLogFiles writes entries that are each more than a file, and drops them.
func fillLogFiles(t *testing.T, store *disk.Store, files uint64) {
	for index := range files {
		b := store.Batch()
		b.AppendEntry(1, index+1, make([]byte, 300<<10))
		b.DropEntries(1, index, index+1)
		must(t, b.Commit())
		must(t, store.Sync())
	}
}

func TestTheCommitLogShrinksAsTheDiskFills(t *testing.T) {
	d := smallDisk{vfs.NewMem(), new(atomic.Int64), new(atomic.Int64)}
	d.free.Store(4 << 20) // less than the files that it usually keeps
	store := open(t, d)
	for range 30 {
		fillLogFiles(t, store, 1)
		must(t, disk.ShedOldFiles(store))
	}
	must(t, store.Close())
}

func TestWritesWaitWhileTheCommitLogIsPastItsBound(t *testing.T) {
	store := open(t, vfs.NewMem())
	release := disk.HoldShedding(store)
	if fillLogFiles(t, store, 50); !store.Behind() {
		t.Error("the store is not behind")
	}
	release()
	if must(t, disk.ShedOldFiles(store)); store.Behind() {
		t.Error("the store is still behind")
	}
	must(t, store.Close())
}

func TestSheddingWaitsForACommitThatIsUnderWay(t *testing.T) {
	store := open(t, vfs.NewCrashableMem())
	must(t, store.ShedLog())
	b, shed := store.Batch(), make(chan error, 1)
	b.Set(layout.Entry(1, 1), []byte("entry"))
	disk.CommitSlowly(b, func() {
		go func() { shed <- store.ShedLog() }()
		time.Sleep(200 * time.Millisecond)
	})
	must(t, <-shed)
	must(t, store.ShedLog())
	snapshot := store.Snapshot()
	if got := snapshot.Get(layout.Entry(1, 1)); string(got) != "entry" {
		t.Errorf("the entry is %q", got)
	}
	must(t, snapshot.Close())
	must(t, store.Close())
}

package disk_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/wire"
)

func TestMoreFilesAreKeptOnlyForTheLogOfTails(t *testing.T) {
	for _, c := range []struct {
		group       wire.GroupID
		written     int // files
		least, most int
	}{{1, 30, 16, 22}, {layout.TailLog, 30, 30, 32}, {layout.TailLog, 60, 40, 46}} {
		fs := vfs.NewMem()
		store := open(t, fs)
		for index := range uint64(c.written) {
			b := store.Batch()
			b.AppendEntry(c.group, index, make([]byte, 300<<10)) // more than a file
			must(t, b.Commit())
			must(t, store.Sync())
		}
		must(t, disk.ShedOldFiles(store))
		if files := len(logFiles(t, fs)); files < c.least || files > c.most {
			t.Errorf("of %d files with the entries of log %d, %d are left", c.written, c.group, files)
		}
		must(t, store.Close())
	}
}

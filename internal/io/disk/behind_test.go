package disk_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/io/disk"
)

func TestAStoreIsBehindBeforeItStalls(t *testing.T) {
	flushing, release := make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() { close(flushing) })
	store := open(t, faulty(vfs.NewMem(), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			begin()
			<-release
		}
		return nil
	}))
	write := func(n uint64) {
		b := store.Batch()
		b.Set(kv.In('o').Uint64(n), make([]byte, 1000))
		must(t, b.Commit())
		must(t, store.Snapshot().Close()) // which would hang in a stall
	}
	write(0)
	flushed := make(chan error)
	go func() { flushed <- disk.Flush(store) }()
	if <-flushing; store.Behind() {
		t.Error("it is behind as soon as it flushes")
	}
	for n := uint64(1); !store.Behind(); n++ {
		write(n)
	}
	close(release)
	must(t, <-flushed)
	if must(t, disk.Flush(store)); store.Behind() {
		t.Error("it is behind with everything flushed")
	}
	must(t, store.Close())
}

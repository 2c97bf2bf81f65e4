package disk_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

func TestALongBatchReadsACommitThatHasYetToReachPebble(t *testing.T) {
	store := open(t, vfs.NewMem())
	defer store.Close()
	long, root := store.Batch(), layout.Root(memory.Hash{2})
	for revision := range uint64(3000) {
		long.Set(layout.ValuePart.Key(memory.Hash{1}, revision), nil)
	}
	for _, want := range []string{"first", "second", "third"} {
		other := store.Batch()
		other.Set(root, []byte(want))
		must(t, other.Commit())
		if got := string(long.Get(root)); got != want {
			t.Errorf("it reads %q, after a commit of %q", got, want)
		}
	}
	must(t, long.Discard())
}

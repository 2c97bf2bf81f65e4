package packed

import (
	"testing"

	"github.com/lanternway/lethe/internal/verify/longtest"
)

func TestAStartWithLessMemoryKeepsWithinIt(t *testing.T) {
	longtest.Mark(t)
	tr := newTrial(t, 12, map[string]int{})
	for range 600 {
		tr.write()
	}
	tr.sync()
	had, _ := tr.store.Memory()
	tr.opts.MemoryBytes = had / 4

	disk := tr.disk.Copy()
	store := must(Open(disk, tr.opts))
	if tails, _ := store.Memory(); tails > tr.opts.MemoryBytes {
		t.Errorf("the tails have %d bytes of %d", tails, tr.opts.MemoryBytes)
	}
	tr.checkAll(store)
	for kept := range disk.Unsynced() + 1 {
		tr.checkAll(must(Open(disk.PowerLoss(kept), tr.opts)))
	}
}

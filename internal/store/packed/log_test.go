package packed

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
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

func TestTheLogOfTailsDoesNotGrowWithMemory(t *testing.T) {
	const rowBytes = 64 << 10
	disk, opts := memkv.New(), Options{MemoryBytes: 8 << 30}
	s := must(Open(disk, opts))
	for i := range 3 * maxRoundBytes / rowBytes {
		b := s.Batch()
		b.SetRow(memory.Hash{byte(i), byte(i >> 8)}, rowOf(1, memory.UntilErased, memory.Name{Owner: "o", Key: "k"}, i, rowBytes))
		must(0, b.Commit())
	}
	// Such is a burst, or the log of a binary that kept more.
	if s = must(Open(disk, opts)); s.Crowded() {
		t.Error("writes wait, though the tails have room")
	}
	settle(s)
	s = must(Open(disk, opts))
	if tails, _ := s.Memory(); tails > maxRoundBytes || s.log.end.bytes > 2*maxRoundBytes {
		t.Errorf("a start builds %d bytes of tails from a log of %d", tails, s.log.end.bytes)
	}
}

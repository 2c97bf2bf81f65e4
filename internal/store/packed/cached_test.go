package packed

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Commits, write-back and the removal of segments go on after it is opened, and between its loads.
func TestACachedThatLoadsKeepsItsMoment(t *testing.T) {
	var overtaken, outlived int
	for seed := range uint64(32) {
		tr := newTrial(t, seed, map[string]int{})
		goOn := func() {
			tr.batch(30, 80)
			tr.store.Scrub()
			for tr.store.HasJob() || tr.store.HasLitter() {
				if tr.check(tr.store.RemoveLitter()); tr.store.HasJob() {
					tr.check(tr.store.NextJob(func(memory.Hash) memory.Time { return tr.model.now }).Commit())
				}
			}
			tr.store.values.forgetAll(func(memory.Hash) bool { return true })
		}
		for range 12 {
			goOn()
			var cached Cached
			place, then := skewed(tr.random, places), tr.model
			cached.Open(tr.store, place, func() bool { return true })
			cached.Borrow()
			opened := !cached.Missed()
			read := func() {
				if wrong := then.differs(&cached, then.drawQuery(tr.random, place)); !cached.Missed() {
					tr.check(wrong)
				}
				tr.check(cached.err)
			}
			if tr.random.IntN(3) > 0 {
				read()
			}
			before := cached.loads
			goOn()
			for range 4 {
				read()
			}
			if opened && cached.Missed() && cached.loads == 0 {
				overtaken++
			} else if before > 0 && cached.loads > before {
				outlived++
			}
			if cached.Close(); len(tr.store.retired.pins) > 0 {
				t.Fatal("it keeps its segments after Close")
			}
		}
	}
	if overtaken == 0 || outlived == 0 {
		t.Errorf("write-back came before the first load of %d reads, and between two of %d", overtaken, outlived)
	}
}

func TestAnOwnerWithoutRowsIsCachedOnceItsStateWasRead(t *testing.T) {
	tr, place := newTrial(t, 1, map[string]int{}), memory.Hash{7, 7}
	snapshot := tr.store.SnapshotOf(place)
	snapshot.Get(layout.EraseState(place))
	tr.check(snapshot.Close())
	var cached Cached
	if cached.Open(tr.store, place, nil); cached.Missed() {
		t.Error("each of its reads needs a snapshot")
	}
}

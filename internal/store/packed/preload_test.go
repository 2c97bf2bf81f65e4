package packed

import (
	"fmt"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

func TestAPreloadLeavesNothingStale(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tr := newTrial(t, seed+8, map[string]int{})
			open := tr.store.beginPreload()
			tr.run(step{30, func() {
				_, _, err := open.run(memory.Hash{}, len(everyPlace))
				tr.check(err)
				for _, place := range places {
					snapshot := tr.store.SnapshotOf(place)
					tr.check(tr.checkSome(snapshot, tr.model, place))
					tr.check(snapshot.Close())
				}
				open = tr.store.beginPreload()
			}})
		})
	}
}

func TestAfterAPreloadNoOwnerNeedsASnapshot(t *testing.T) {
	tr := newTrial(t, 12, map[string]int{})
	b, owners := tr.store.Batch(), make([]memory.Hash, 40)
	for i := range owners {
		owners[i] = memory.Hash{0: byte(6 * i), 4: byte(i), 8: byte(6 * i)}
		b.Set(layout.EraseState(owners[i]), []byte("state"))
		b.SetRow(owners[i], rowOf(1, memory.UntilErased, drawName(tr.random), i, 0))
	}
	tr.check(b.Commit())
	for tr.store.Tidy(); tr.store.HasJob(); {
		tr.check(tr.store.NextJob(func(memory.Hash) memory.Time { return 1 }).Commit())
	}
	store := must(Open(tr.disk, tr.opts))
	for from, more := (memory.Hash{}), true; more; {
		var err error
		from, more, err = store.beginPreload().run(from, 7)
		tr.check(err)
	}
	for _, place := range owners {
		var cached Cached
		if cached.Open(store, place, nil); cached.Missed() {
			t.Errorf("the directories lack %s", place)
		}
	}
}

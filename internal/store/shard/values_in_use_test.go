package shard_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
)

// A start deletes the others, so none may be missed: not that of a keyed row, a touched one or one that waits for its sweep.
func TestTheValuesInUseAreThoseOfAllStoredRows(t *testing.T) {
	b := newBenchAt(t, memory.DerivedVersion)
	b.ok("ana", withBodies("notes/keyed", "1"))
	b.fenceStore(memory.AnnexedBodies)
	b.ok("ana", withBodies("notes/touched", "2"))
	b.ok("ana", withBodies("gone/erased", "3"))
	b.ok("ana", withBodies("notes/replaced", "4"))
	b.ok("ana", put("notes/replaced", "5", forever))
	b.ok("ana", touchFor("notes/touched", forever))
	b.ok("ana", eraseNamespace("gone"))

	snapshot := b.store.Snapshot()
	defer snapshot.Close()
	used := slices.Sorted(maps.Keys(must(barrier.ValuesInUse(snapshot, b.state.Place("ana")))))
	if !slices.Equal(used, []uint64{1, 2, 3}) {
		t.Errorf("the values of the revisions %v are in use", used)
	}
}

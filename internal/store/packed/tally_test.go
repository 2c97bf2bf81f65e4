package packed

import (
	"errors"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func sumOf(s *Store, places wire.Range, now memory.Time) (uint64, error) {
	tally, snapshot := s.Tally(places, now)
	for more := true; more; {
		more = tally.Step()
	}
	return tally.Sum(), snapshot.Close()
}

// tally holds the sum of some places against the model's, while writes and Jobs go on.
func (t *trial) tally() {
	within := wire.Range{First: skewed(t.random, places).Point(), Last: wire.Everywhere.Last >> t.random.IntN(2)}
	var want uint64
	for _, place := range everyPlace {
		for _, row := range t.model.rows(t.model.all(place)) {
			if within.Contains(place) {
				want += hashOf(place, row)
			}
		}
	}
	tally, snapshot := t.store.Tally(within, t.model.now)
	for steps := 0; tally.Step(); steps++ {
		if steps == 1 {
			t.write()
			t.stepJob()
			t.removeLitter()
		}
	}
	if t.check(snapshot.Close()); tally.Sum() != want {
		t.Fatalf("the sum of %v is %x, not %x", within, tally.Sum(), want)
	}
}

func TestATallyTakesEachOfManyOwnersOnce(t *testing.T) {
	y := newYard()
	y.UseNewForms()
	var want uint64
	for revision := uint64(1); revision <= 2; revision++ {
		y.tidy()
		b := y.Batch()
		for owner := range 2*talliedOwners + 1 {
			row := rowOf(revision, 100, memory.Name{}, owner, 0)
			b.SetRow(ownerNumber(owner), row)
			want += hashOf(ownerNumber(owner), row)
		}
		must(0, b.Commit())
	}
	if sum := must(sumOf(y.Store, wire.Everywhere, 1)); sum != want {
		t.Errorf("the sum is %x, not %x", sum, want)
	}
}

func TestRowsThatDifferInAnyWayHaveOtherHashes(t *testing.T) {
	row := Row{1, 2, []byte("a")}
	hashes := []uint64{hashOf(places[0], row), hashOf(places[1], row)}
	for _, other := range []Row{{2, 2, row.Bytes}, {1, 3, row.Bytes}, {1, 2, []byte("b")}} {
		hashes = append(hashes, hashOf(places[0], other))
	}
	if slices.Sort(hashes); len(slices.Compact(hashes)) != 5 {
		t.Error("two are equal")
	}
}

func TestATallyFindsADamagedSegment(t *testing.T) {
	s := newSpecimen()
	keys, values := s.stored(layout.SegmentParts())
	store := must(s.with(keys[0], make([]byte, len(values[0]))))
	if _, err := sumOf(store, wire.Everywhere, 1); !errors.Is(err, kv.ErrCorrupt) {
		t.Errorf("it got %v", err)
	}
}

package gateway

import (
	"errors"
	"slices"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
)

// readBeside reads a ranking of 3,500, which change may alter before each page. It also returns the last ranking.
func readBeside(change func(request, offset int, live []memory.Record) []memory.Record) (shown, live []memory.Record, _ error) {
	for i := range 3500 {
		live = append(live, memory.Record{Revision: uint64(1 + i)})
	}
	requests := 0
	r, err := steadyReading(func(size int) (r reading, _ error) {
		for full := true; full; size = client.MaxLimit {
			requests++
			live = change(requests, len(r.memories), live)
			rest := live[min(len(r.memories), len(live)):]
			r.memories, r.pages, full = append(r.memories, rest[:min(size, len(rest))]...), append(r.pages, nil), len(rest) >= size
		}
		return r, nil
	})
	return r.memories, live, err
}

func sameRevision(a, b memory.Record) bool { return a.Revision == b.Revision }

func TestARankingMissesNothingWhenOthersGoBetweenItsPages(t *testing.T) {
	for _, going := range []int{0, 1, 33, 300, 1200} {
		shown, live, err := readBeside(func(request, _ int, live []memory.Record) []memory.Record {
			if request == 2 || request == 3 {
				return live[going:]
			}
			return live
		})
		if err != nil || !slices.EqualFunc(shown, live, sameRevision) {
			t.Errorf("as %d go at a time, %d of %d are shown: %v", going, len(shown), len(live), err)
		}
	}
}

func TestARankingMissesNothingThatChangesPlaces(t *testing.T) {
	for until, want := range map[int]error{2: nil, 8: nil, 1000: errUnsteady} {
		shown, live, err := readBeside(func(request, offset int, live []memory.Record) []memory.Record {
			if offset > 0 && request <= until { // the best and the worst are rewritten as each other
				live[0].Revision, live[len(live)-1].Revision = uint64(4000+2*request), uint64(4001+2*request)
			}
			return live
		})
		if !errors.Is(err, want) || err == nil && !slices.EqualFunc(shown, live, sameRevision) {
			t.Errorf("with changes until request %d, the answer is not the last ranking, or %v is not %v", until, err, want)
		}
	}
}

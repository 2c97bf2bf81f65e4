package gateway

import (
	"slices"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestARankingMissesNothingWhenOthersGoBetweenItsPages(t *testing.T) {
	for _, going := range []int{0, 1, leastOverlap + 1, 300, 1200} {
		live := make([]api.Memory, 3500)
		for i := range live {
			live[i].Revision = uint64(1 + i)
		}
		searches := 0
		search := func(read *api.Search) (*api.Page, error) {
			if searches++; searches == 2 || searches == 3 {
				live = live[going:]
			}
			rest := live[min(read.Offset, len(live)):]
			return &api.Page{Memories: rest[:min(*read.Limit, len(rest))]}, nil
		}
		r, shown := ranking{met: map[uint64]bool{}}, map[uint64]bool{}
		for more := true; more; {
			page, _ := r.next(client.MaxLimit, search)
			for _, m := range page.Memories {
				shown[m.Revision] = true
			}
			more = page.Cursor != nil
		}
		if i := slices.IndexFunc(live, func(m api.Memory) bool { return !shown[m.Revision] }); i >= 0 {
			t.Errorf("as %d go at a time, revision %d is missed", going, live[i].Revision)
		}
	}
}

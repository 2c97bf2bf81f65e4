package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestARankingNeedsItsFloor(t *testing.T) {
	t.Parallel()
	for floor, want := range map[memory.Version]memory.Code{memory.WholeVersion: memory.NeedsFloor, memory.Rankings: ""} {
		c := newClusterAt(t, floor, floor, floor)
		c.do(put("k", time.Hour))
		for _, ranking := range []wire.Ranking{{Fields: []string{"text"}}, {HalfLife: time.Hour}} {
			search := wire.Op{Kind: wire.Search, Limit: 1, Query: "tea", Ranking: &ranking}
			for _, ops := range [][]wire.Op{{search}, {put("k", time.Hour), search}} {
				if got := c.leader().begin(c.request(ops...))(); got != want {
					t.Errorf("at floor %d, %+v among %d operations got %q, want %q", floor, ranking, len(ops), got, want)
				}
			}
		}
	}
}

package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAWideFilterNeedsItsFloor(t *testing.T) {
	t.Parallel()
	for floor, want := range map[memory.Version]memory.Code{memory.WholeVersion: memory.NeedsFloor, memory.WideFilters: ""} {
		c := newClusterAt(t, floor, floor, floor)
		c.do(put("k", time.Hour))
		for filter, want := range map[string]memory.Code{
			`{"$or":[{"a":1}]}`:                    want,
			`{"\u0024not":{"a":1}}`:                want,
			`{"a":{"b":{"$exists":true}}}`:         want,
			`{"$updated_at":{"$lt":"2030-01-31"}}`: want,
			`{"a":{"$lt":{"$date":"2030-01-31"}}}`: want,
			`{"a":{"$eq":{"$or":1}}}`:              "",
		} {
			list := wire.Op{Kind: wire.List, Limit: 1, Filter: []byte(filter)}
			for _, ops := range [][]wire.Op{{list}, {list, put("k", time.Hour)}} {
				if got := c.leader().begin(c.request(ops...))(); got != want {
					t.Errorf("at floor %d, %s among %d operations got %q, want %q", floor, filter, len(ops), got, want)
				}
			}
		}
	}
}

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

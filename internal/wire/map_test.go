package wire_test

import (
	"math"
	"reflect"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestMapDeltas(t *testing.T) {
	upper := wire.Shard{ID: 2, Range: wire.Range{First: 200, Last: math.MaxUint32}, Changed: 1}
	first := &wire.Map{
		Version: 1,
		Members: []wire.Member{{ID: 1, Changed: 1}, {ID: 3, Changed: 1}},
		Shards:  []wire.Shard{{ID: 1, Range: wire.Range{Last: 199}, Changed: 1}, upper},
	}
	split := &wire.Map{
		Version: 2,
		Members: []wire.Member{{ID: 1, Changed: 1}, {ID: 2, Changed: 2}, {ID: 3, Address: "moved", Changed: 2}},
		Shards:  []wire.Shard{{ID: 1, Range: wire.Range{Last: 99}, Changed: 2}, {ID: 3, Range: wire.Range{First: 100, Last: 199}, Changed: 2}, upper},
	}
	if delta := split.Since(1); len(delta.Members) != 2 || len(delta.Shards) != 2 {
		t.Errorf("the delta is %+v", delta)
	}
	for _, held := range []*wire.Map{{}, first, split} {
		if got := held.With(split.Since(held.Version)).With(first); !reflect.DeepEqual(got, split) {
			t.Errorf("version %d became %+v", held.Version, got)
		}
	}

	for place, want := range map[memory.Hash]wire.GroupID{{}: 1, {3: 99, 4: 255}: 1, {3: 100}: 3, {3: 200}: 2, {255, 255, 255, 255}: 2} {
		if shard := split.ShardOf(place); shard.ID != want || !shard.Range.Contains(place) {
			t.Errorf("%v is in shard %d, want %d", place, shard.ID, want)
		}
	}
	if first.Member(2) != nil || first.Member(4) != nil || split.Member(3).Address != "moved" {
		t.Error("Member finds the wrong node")
	}
}

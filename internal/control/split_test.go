package control_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/wire"
)

// split has a shard log a split in its middle, and returns where the child is in
// c.shards. The control group has heard from neither.
func (c *cluster) split(i int) int {
	parent := &c.shards[i]
	at := parent.Range.First/2 + parent.Range.Last/2
	c.ok(wire.Call{Verb: wire.SplitShard, At: at})
	parent.Index++
	child := *parent
	child.Shard, child.Migration.Counts = c.View().Map.ShardAt(at).Split.Child, wire.Counts{}
	parent.Range, child.Range, _ = parent.Range.Cut(at)
	c.shards = append(c.shards, child)
	return len(c.shards) - 1
}

func TestFloorWaitsForTheChildOfASplit(t *testing.T) {
	c := newCluster(t)
	c.settle()
	c.split(1)
	c.ok(raise(memory.AppFleet, 2, false))
	c.settle(0, 1, 2)
	c.wantFloor(memory.AppFleet, wire.Fencing, "shard 2")

	c.settle()
	proof := c.wantFloor(memory.AppFleet, wire.Raised, "").Proof
	want(t, "the proof", floor.Verify(proof), nil)
	want(t, "its shards", len(proof.Shards), 4)
}

func TestReportFromBeforeASplitSpeaksOnlyForWhatTheParentKept(t *testing.T) {
	c := newCluster(t)
	c.ok(raise(memory.AppFleet, 2, false))
	late := *c.follow(1, true)
	c.settle(c.split(1))
	c.report(&late)
	c.settle(0, 2)

	shards := c.View().Map.Shards
	for i, fenced := range c.wantFloor(memory.AppFleet, wire.Raised, "").Proof.Shards {
		want(t, "a range in the proof", fenced.Range, shards[i].Range)
	}
	if reloaded := load(t, c.store).View(); !reflect.DeepEqual(reloaded, c.View()) {
		t.Fatalf("reloaded %s, want %s", wire.JSON(reloaded), wire.JSON(c.View()))
	}
}

func TestRollbackReportCoversASplitDuringRestore(t *testing.T) {
	c := newCluster(t)
	c.ok(start("m", 2))
	c.settle()
	c.ok(named(wire.RollBackMigration, "m"))
	for c.View().Orders.Migration.Phase != wire.Restore {
		for i := range c.shards {
			c.report(c.follow(i, c.View().Orders.Migration.Phase != wire.Restore))
		}
	}
	c.split(0)
	c.settle(0, 1, 2)
	c.wantMigration(wire.RollingBack, "shard 1")
	c.settle()
	report := c.wantMigration(wire.RolledBack, "").Report
	want(t, "the report", control.VerifyRollback(report), nil)
	want(t, "its shards", len(report.Shards), 4)
}

func TestShardHasOneSplitAtATime(t *testing.T) {
	c := newCluster(t)
	first, second := c.split(0), c.split(2)
	want(t, "the children's ids", [2]wire.GroupID{c.shards[first].Shard, c.shards[second].Shard}, [2]wire.GroupID{4, 5})
	c.refused(wire.Call{Verb: wire.SplitShard, At: 1}, memory.Conflict, "being split")
	c.ok(wire.Call{Verb: wire.SplitShard, At: c.shards[first].Range.First})
	before := c.View().Map
	c.settle()
	c.ok(wire.Call{Verb: wire.SplitShard, At: 1})
	if after := c.View().Map; !reflect.DeepEqual(before.With(after.Since(before.Version)), after) {
		t.Fatal("a delta does not bring the map across the splits")
	}
}

func TestWhichShardsAreDueToSplit(t *testing.T) {
	m := found(t, genesis(3, 3, 12)).View().Map
	const unheard = 1
	for name, test := range map[string]struct {
		others uint64
		first  wire.ShardLoad
		want   string
	}{
		"busy like the rest":       {9000, wire.ShardLoad{Requests: 9000, RequestsCut: 7}, "[]"},
		"hot":                      {1000, wire.ShardLoad{Requests: 9000, RequestsCut: 7, BytesCut: 8}, "[7]"},
		"hot for one owner":        {1000, wire.ShardLoad{Requests: 9000}, "[]"},
		"the first to be heard of": {unheard, wire.ShardLoad{Requests: 9000, RequestsCut: 7}, "[]"},
		"large":                    {0, wire.ShardLoad{RequestsCut: 7, BytesCut: 8}, "[8]"},
		"large before a split":     {0, wire.ShardLoad{Range: wire.Everywhere, BytesCut: 8}, "[]"},
	} {
		loads := map[wire.GroupID]wire.ShardLoad{}
		for _, s := range m.Shards {
			if test.others != unheard {
				loads[s.ID] = wire.ShardLoad{Shard: s.ID, Range: s.Range, Requests: test.others, RequestsCut: s.Range.Last}
			}
		}
		if test.first.Range == (wire.Range{}) {
			test.first.Range = m.Shards[0].Range
		}
		test.first.Shard = 1
		loads[1] = test.first
		var points []uint32
		for _, call := range control.DueSplits(m, loads, func(*wire.Shard) bool { return false }) {
			points = append(points, call.At)
		}
		want(t, name, fmt.Sprint(points), test.want)
	}
}

package control_test

import (
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/wire"
)

// A silence is some nodes that nobody hears.
type silence []wire.NodeID

func (s silence) Condition(id wire.NodeID) control.Condition {
	if slices.Contains(s, id) {
		return control.Silent
	}
	return control.Well
}

func (s silence) Misses(id, other wire.NodeID) (misses, known bool) {
	return slices.Contains(s, other), !slices.Contains(s, id)
}

func (s silence) Troubles(wire.NodeID) wire.Troubles { return wire.Troubles{} }

func (c *cluster) dueSidelines(heard control.Listener) []wire.NodeID {
	due, _ := c.DueSidelines(heard)
	return due
}

func foundInZones(t testing.TB, version memory.Version, nodes, shards int) *cluster {
	g := genesis(nodes, 3, shards)
	g.StoreVersion = version
	return found(t, g)
}

func firstZone(c *cluster) (nodes silence) {
	for _, member := range c.View().Map.Members {
		if member.Zone == "0" {
			nodes = append(nodes, member.ID)
		}
	}
	return nodes
}

func TestAZoneIsSidelinedByOneChangeOfItsMembers(t *testing.T) {
	c := foundInZones(t, memory.Sidelines, 300, 3000)
	before, zone := c.View().Map.Version, firstZone(c)
	c.apply(wire.Command{Sidelines: c.dueSidelines(zone)})
	delta := c.View().Map.Since(before)
	if len(delta.Sidelines().Orders) != len(zone) || len(delta.Shards) > 0 || delta.Version != before+1 {
		t.Fatalf("%d nodes are silent, and the map has changed by %.300s", len(zone), wire.JSON(delta))
	}
	if due := c.dueSidelines(zone); due != nil {
		t.Errorf("nodes %v are due again", due)
	}
}

func TestAShardHasOneSidelinedNodeAtMost(t *testing.T) {
	c := foundInZones(t, memory.Sidelines, 6, 6)
	pair := silence(slices.Sorted(slices.Values(c.View().Map.Shards[0].Replicas[:2])))
	for range 2 {
		c.apply(wire.Command{Sidelines: c.dueSidelines(pair)})
	}
	first := c.View().Map.Sidelines().Orders
	if len(first) != 1 || first[0].Node != pair[0] {
		t.Fatalf("nodes %v are silent, and the orders are %v", pair, first)
	}
	c.apply(wire.Command{Lifts: first})
	if due := c.dueSidelines(pair[1:]); !slices.Equal(due, pair[1:]) {
		t.Errorf("with node %d back, nodes %v are due", pair[0], due)
	}
}

// A lonelyLink is a node that reaches one other. A third is behind in some shards.
type lonelyLink struct {
	node, peer, third wire.NodeID
	behind            []wire.GroupID
}

func (l lonelyLink) Condition(id wire.NodeID) control.Condition {
	if id == l.node {
		return control.Unreached
	}
	return control.Well
}

func (l lonelyLink) Misses(id, other wire.NodeID) (misses, known bool) {
	return other == l.node && id != l.peer, true
}

func (l lonelyLink) Troubles(id wire.NodeID) wire.Troubles {
	if id == l.third {
		return wire.Troubles{Behind: l.behind}
	}
	return wire.Troubles{}
}

func TestANodeIsNeededWhereAFellowIsBehind(t *testing.T) {
	c := foundInZones(t, memory.Sidelines, 6, 12)
	shard := c.View().Map.Shards[0]
	heard := lonelyLink{node: shard.Replicas[0], peer: shard.Replicas[1], third: shard.Replicas[2]}
	if due := c.dueSidelines(heard); !slices.Equal(due, []wire.NodeID{heard.node}) {
		t.Fatalf("node %d reaches one other, and nodes %v are due", heard.node, due)
	}
	heard.behind = []wire.GroupID{shard.ID}
	if due := c.dueSidelines(heard); due != nil {
		t.Errorf("shard %d commits only with node %d, and nodes %v are due", shard.ID, heard.node, due)
	}
}

func TestALateLiftLeavesALaterOrder(t *testing.T) {
	c := foundInZones(t, memory.Sidelines, 6, 6)
	c.apply(wire.Command{Sidelines: silence{6}})
	first := c.View().Map.Sidelines().Orders
	c.apply(wire.Command{Lifts: first, Sidelines: silence{6}})
	c.apply(wire.Command{Lifts: first})
	if standing := c.View().Map.Sidelines(); standing.Of(6) == 0 || !standing.Lifted(first[0]) {
		t.Fatalf("the first order was %v, and now there are %v", first, standing)
	}
}

func TestNobodyIsSidelinedInVain(t *testing.T) {
	for name, c := range map[string]*cluster{"below the floor": foundInZones(t, memory.Sidelines-1, 6, 6), "among three": foundInZones(t, memory.Sidelines, 3, 3)} {
		if due := c.dueSidelines(silence{3}); due != nil {
			t.Errorf("%s, nodes %v are due", name, due)
		}
	}
	if due := foundInZones(t, memory.Sidelines, 6, 6).dueSidelines(silence{1, 2, 3, 4, 5, 6}); due != nil {
		t.Errorf("a leader that hears nobody would sideline nodes %v", due)
	}
}

// BenchmarkDueSidelines is what a leader pays at each tick while a silent node cannot be sidelined.
func BenchmarkDueSidelines(b *testing.B) {
	c := foundInZones(b, memory.Sidelines, 300, 27_000)
	zone := firstZone(c)
	c.apply(wire.Command{Sidelines: zone})
	for b.Loop() {
		c.dueSidelines(silence{300})
	}
}

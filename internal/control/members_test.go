package control_test

import (
	"reflect"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func join(ticket uint64, address string) wire.Call {
	return wire.Call{Verb: wire.JoinNode, Node: &wire.Member{Address: address, Ticket: ticket}, Version: 1}
}

func about(verb wire.Verb, id wire.NodeID) wire.Call {
	return wire.Call{Verb: verb, Node: &wire.Member{ID: id}}
}

func (c *cluster) order(group wire.GroupID, voters ...wire.NodeID) *wire.Shard {
	c.apply(wire.Command{Moves: []wire.MoveOrder{{Group: group, Voters: voters, Changed: c.View().Map.Group(group).Changed}}})
	return c.View().Map.Group(group)
}

func (c *cluster) end(group *wire.Shard) *wire.Shard {
	c.apply(wire.Command{Reports: []wire.NodeReport{{Node: 2, Moved: []wire.MoveEnd{{Group: group.ID, Move: group.Move.ID}}}}})
	return c.View().Map.Group(group.ID)
}

func TestOneTicketGetsOneID(t *testing.T) {
	c := newCluster(t)
	want(t, "the first id", c.ok(join(7, "a")).Node.ID, 4)
	want(t, "that ticket at a new address", c.ok(join(7, "b")).Node.ID, 4)
	want(t, "its address", c.View().Map.Member(4).Address, "b")
	want(t, "another ticket at that address", c.ok(join(8, "b")).Node.ID, 5)
	c.refused(join(0, "c"), memory.InvalidRequest, "ticket")
	c.refused(join(9, ""), memory.InvalidRequest, "address")

	c.ok(about(wire.RemoveNode, 4))
	c.refused(join(7, "b"), memory.Conflict, "barred")
	newer := genesis(3, 1, 1)
	newer.StoreVersion = 2
	found(t, newer).refused(join(9, "c"), memory.BelowFloor, "newer")
	found(t, genesis(2, 1, 1)).refused(join(7, "a"), memory.Conflict, "cannot grow")
}

func TestNodeIsRemovedOnlyOnceNoGroupMayHaveIt(t *testing.T) {
	c := found(t, genesis(3, 1, 1))
	c.refused(about(wire.DrainNode, 1), memory.Conflict, "join another")
	c.refused(about(wire.DrainNode, 4), memory.NotFound, "no node 4")
	c.ok(join(7, "a"))
	c.ok(join(8, "b"))
	overtaken := c.order(1, 4, 2, 3)
	latest := c.order(1, 5, 2, 3)
	want(t, "node 4 is removed during the move", c.ok(about(wire.RemoveNode, 4)).Node.Lost, false)
	want(t, "the move after a report of the earlier one", c.end(overtaken).Move.ID, latest.Move.ID)
	want(t, "the last move", c.end(latest).Moved, latest.Move.ID)
	want(t, "node 4 is removed after it", c.ok(about(wire.RemoveNode, 4)).Node.Lost, true)

	want(t, "a voter of the control group is removed", c.ok(about(wire.RemoveNode, 1)).Node.Lost, false)
	c.end(c.order(wire.ControlGroup, 5, 2, 3))
	want(t, "a former one is", c.ok(about(wire.RemoveNode, 1)).Node.Lost, true)
	if reloaded := load(t, c.store).View(); !reflect.DeepEqual(reloaded, c.View()) {
		t.Fatalf("reloaded %s, want %s", wire.JSON(reloaded), wire.JSON(c.View()))
	}
}

func TestUnsoundMovesAreDropped(t *testing.T) {
	c := found(t, genesis(3, 1, 1))
	c.ok(join(7, "a"))
	c.ok(join(8, "b"))
	c.ok(about(wire.DrainNode, 5))
	before := c.View()
	for _, voters := range [][]wire.NodeID{nil, {1, 2}, {1, 2, 2}, {1, 2, 5}, {1, 2, 9}} {
		c.order(1, voters...)
	}
	c.apply(wire.Command{Moves: []wire.MoveOrder{{Group: 1, Voters: []wire.NodeID{1, 2, 4}}, {Group: 9, Voters: []wire.NodeID{1, 2, 4}}}})
	want(t, "the view", c.View().Version, before.Version)

	group := c.order(1, 3, 1, 2)
	want(t, "a change of leader is a move", group.Move != nil, false)
	want(t, "the preferred leader", group.Replicas[0], 3)
}

func TestAnEmptyNodeStaysWhileADrainNeedsIt(t *testing.T) {
	g := genesis(3, 1, 1)
	g.StoreVersion = memory.WholeVersion
	c, joining := found(t, g), join(7, "a")
	joining.Version = memory.WholeVersion
	c.ok(joining)
	c.ok(about(wire.DrainNode, 3))
	c.refused(about(wire.RemoveNode, 4), memory.Conflict, "cancel that drain")
	c.ok(about(wire.UndrainNode, 3))
	want(t, "removed", c.ok(about(wire.RemoveNode, 4)).Node.Lost, true)
}

func TestARaiseStopsNoShardThatIsMovingOntoAnOldNode(t *testing.T) {
	g := genesis(5, 1, 1)
	g.StoreVersion = memory.StoreVersion - 1
	c := found(t, g)
	c.end(c.order(1, 1, 2, 4))
	c.order(1, 1, 5, 4)
	for _, id := range []wire.NodeID{1, 2, 3} {
		c.apply(wire.Command{Reports: []wire.NodeReport{{Node: id, StoreVersion: memory.StoreVersion}}})
	}
	call, refusal := c.Admit(new(raise(memory.StoreFleet, memory.StoreVersion, true)))
	if refusal == nil && c.call(*call).Err == nil {
		t.Error("the raise is accepted, though it stops two of the three nodes that a shard is moving to")
	}
	c.end(c.order(1, 1, 2, 4))
	if _, refusal := c.Admit(new(raise(memory.StoreFleet, memory.StoreVersion, true))); refusal != nil {
		t.Errorf("after the move the raise gets %v", refusal)
	}
}

func TestNoMoveIsOrderedOntoANodeThatARaiseWillStop(t *testing.T) {
	g := genesis(5, 1, 1)
	g.StoreVersion = memory.StoreVersion - 1
	c := found(t, g)
	for _, id := range []wire.NodeID{1, 2, 3, 4} {
		c.apply(wire.Command{Reports: []wire.NodeReport{{Node: id, StoreVersion: memory.StoreVersion}}})
	}
	logged := func(onto wire.NodeID, beside ...wire.Call) int {
		return len(c.SafeMoves(&wire.Command{Moves: []wire.MoveOrder{{Group: 1, Voters: []wire.NodeID{1, 2, onto}}}, Calls: beside}))
	}
	evict := raise(memory.StoreFleet, memory.StoreVersion, true)
	want(t, "orders before the raise", logged(5), 1)
	want(t, "orders in the raise's command", logged(5, evict), 0)
	c.ok(evict)
	want(t, "orders during the raise", logged(5), 0)
	want(t, "orders onto a new node", logged(4), 1)
}

func TestAFoundersNewZoneIsTakenFromItsFloorOn(t *testing.T) {
	for floor, taken := range map[memory.Version]bool{memory.ReportedZones - 1: false, memory.ReportedZones: true} {
		g := genesis(3, 1, 1)
		g.StoreVersion = floor
		c := found(t, g)
		for _, zone := range []string{"elsewhere", ""} {
			c.apply(wire.Command{Reports: []wire.NodeReport{{Node: 3, Zone: zone}}})
			want(t, "the new zone is in the map", c.View().Map.Member(3).Zone == "elsewhere", taken)
		}
	}
}

package placement_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

func TestSilentControlVotersGiveUpTheSeatsThatAZoneHasRoomFor(t *testing.T) {
	for _, scene := range []struct {
		name         string
		nodes        int
		silent, want []wire.NodeID
		sidelined    bool
	}{
		{"a zone with two", 12, []wire.NodeID{1, 4, 7, 10}, []wire.NodeID{1, 2, 3, 5, 6}, true},
		{"one voter", 6, []wire.NodeID{3}, []wire.NodeID{1, 2, 4, 5, 6}, true},
		{"no room", 7, []wire.NodeID{3, 6}, []wire.NodeID{1, 2, 3, 4, 5}, true},
		{"no sideline", 6, []wire.NodeID{3}, []wire.NodeID{1, 2, 3, 4, 5}, false},
	} {
		c := newCluster(t, scene.nodes, 3, 12)
		for _, id := range scene.silent {
			c.silent[id] = 4 * time.Second
			if scene.sidelined {
				c.Member(id).Sidelined = 1
			}
		}
		c.settle()
		zones := func(ids []wire.NodeID) (all []string) {
			for _, id := range ids {
				all = append(all, c.Member(id).Zone+c.silent[id].String())
			}
			return slices.Sorted(slices.Values(all))
		}
		if !slices.Equal(zones(c.Control), zones(scene.want)) {
			t.Errorf("%s: the control group is on nodes %v, want the like of %v", scene.name, c.Control, scene.want)
		}
	}
}

func TestTheControlGroupKeepsItsLeaderWhenThePreferredOneLosesItsSeat(t *testing.T) {
	c := newCluster(t, 6, 3, 12)
	c.silent[1], c.Member(1).Sidelined, c.planner = 4*time.Second, 1, 3
	c.settle()
	if slices.Contains(c.Control, 1) || c.Control[0] != c.planner {
		t.Errorf("node %d leads the control group, which is ordered to nodes %v", c.planner, c.Control)
	}
}

// outlivesEachZone reports whether some voters have a majority outside any one zone.
func (c *cluster) outlivesEachZone(voters []wire.NodeID) bool {
	return !slices.ContainsFunc(c.Members, func(lost wire.Member) bool {
		return !wire.HasMajority(voters, func(id wire.NodeID) bool { return c.Member(id).Zone != lost.Zone })
	})
}

func (c *cluster) joinZone(zone int) {
	c.join(1)
	c.Members[len(c.Members)-1].Zone = fmt.Sprint("zone", zone)
}

func TestTheControlGroupHasFiveVotersOnlyIfTheyOutliveEachZone(t *testing.T) {
	c := newCluster(t, 3, 3, 3)
	for _, step := range []struct{ zone, voters int }{{0, 3}, {0, 3}, {0, 3}, {1, 5}} {
		c.joinZone(step.zone)
		if c.settle(); len(c.Control) != step.voters || !c.outlivesEachZone(c.Control) {
			t.Fatalf("among %d nodes, the control group is on nodes %v", len(c.Members), c.Control)
		}
	}
	c.Member(7).Draining = true
	if c.settle(); len(c.Control) != 3 || !c.outlivesEachZone(c.Control) {
		t.Fatalf("without the second node of zone1, the control group is on nodes %v", c.Control)
	}

	c.Control = []wire.NodeID{1, 2, 3, 4, 5} // as founders in these zones begin
	if c.settle(); len(c.Control) != 3 || !c.outlivesEachZone(c.Control) {
		t.Fatalf("a control group with three voters in one zone has gone on to nodes %v", c.Control)
	}
}

func TestNoZoneHoldsHalfOfTheControlGroupWhileSeatsMove(t *testing.T) {
	for _, leavers := range [][]wire.NodeID{{1}, {2}, {3}, {4}, {5}, {1, 2}, {1, 4}, {2, 3}, {1, 2, 3}} {
		c := newCluster(t, 12, 3, 12)
		for _, id := range leavers {
			c.Member(id).Draining = true
		}
		for range 20 {
			before := c.Control
			c.round()
			during := slices.Compact(slices.Sorted(slices.Values(slices.Concat(before, c.Control))))
			if len(during) > 6 || !c.outlivesEachZone(during) || !c.outlivesEachZone(c.Control) {
				t.Fatalf("nodes %v drain, and the control group goes from nodes %v to %v", leavers, before, c.Control)
			}
		}
		if slices.ContainsFunc(leavers, func(id wire.NodeID) bool { return slices.Contains(c.Control, id) }) {
			t.Errorf("nodes %v drain, and the control group stays on nodes %v", leavers, c.Control)
		}
	}
}

func TestASilentVoterYieldsNoSeatToItsOwnZone(t *testing.T) {
	c := newCluster(t, 5, 3, 5)
	c.joinZone(0)
	c.silent[1], c.Member(1).Sidelined = 4*time.Second, 1
	if c.settle(); !slices.Contains(c.Control, 1) {
		t.Fatalf("the control group has gone to nodes %v, by way of three in zone0", c.Control)
	}
}

func TestEveryOrderOfTheControlGroupOutlivesEachZone(t *testing.T) {
	for seed := range uint64(200) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCluster(t, 3, 3, 3)
		for range 40 {
			switch m := &c.Members[random.IntN(len(c.Members))]; random.IntN(4) {
			case 0:
				c.joinZone(random.IntN(3))
			case 1:
				m.Draining = m.ID > 3 && !m.Draining // each zone keeps its founder
			case 2:
				c.silent[m.ID] = time.Minute - c.silent[m.ID]
			}
			c.Shards = nil
			if c.round(); len(c.Control)%2 == 0 || !c.outlivesEachZone(c.Control) {
				t.Fatalf("seed %d: the control group is on nodes %v of %s", seed, c.Control, wire.JSON(c.Members))
			}
		}
	}
}

func TestGroupsSpreadOntoAZonesOnlyNodeThoughItAils(t *testing.T) {
	c := newCluster(t, 4, 3, 1)
	c.Control, c.Shards[0].Replicas, c.ailing = []wire.NodeID{1, 3, 4}, []wire.NodeID{1, 3, 4}, []wire.NodeID{2}
	if c.settle(); !c.outlivesEachZone(c.Control) || !c.outlivesEachZone(c.Shards[0].Replicas) {
		t.Errorf("the control group is on nodes %v, and the shard on %v", c.Control, c.Shards[0].Replicas)
	}
}

func TestAMoveOfTheControlGroupToLostVotersIsReplaced(t *testing.T) {
	for _, scene := range []struct{ lost, want []wire.NodeID }{
		{[]wire.NodeID{1, 2}, []wire.NodeID{3, 4, 5}},
		{[]wire.NodeID{1, 3}, nil}, // this one can end
	} {
		c := newCluster(t, 5, 5, 1)
		c.ControlChanges.Move = &wire.Relocation{Voters: []wire.NodeID{1, 2, 4}}
		for _, id := range scene.lost {
			c.Member(id).Lost = true
		}
		var ordered []wire.NodeID
		for _, order := range c.plan() {
			if order.Group == wire.ControlGroup {
				ordered = slices.Sorted(slices.Values(order.Voters))
			}
		}
		if !slices.Equal(ordered, scene.want) {
			t.Errorf("nodes %v are lost, and the new order is for nodes %v, want %v", scene.lost, ordered, scene.want)
		}
	}
}

// A zone's other node takes only two copies at once, so some shards can replace only one of their two leavers.
func TestNoShardIsOrderedIntoOneZoneWhileSeveralNodesDrain(t *testing.T) {
	for drained := range 27 {
		c := newCluster(t, 6, 3, 24)
		for zone, choice := range []int{drained % 3, drained / 3 % 3, drained / 9} {
			if choice < 2 {
				c.Members[zone+3*choice].Draining = true
			}
		}
		for c.round() {
			for _, s := range c.Shards {
				if !c.outlivesEachZone(s.Destined()) {
					t.Fatalf("shard %d on nodes %v is ordered to %v", s.ID, s.Replicas, s.Destined())
				}
			}
		}
	}
}

func TestANodeThatARaiseWillStopIsGivenNothing(t *testing.T) {
	c := newCluster(t, 9, 3, 24)
	c.Members[0].Draining, c.evicted = true, []wire.NodeID{7}
	held := len(c.shardsFor(7))
	if c.settle(); len(c.shardsFor(7)) > held || c.holds(1) > 0 {
		t.Errorf("node 7 has gone from %d shards to %d, and node 1 holds %d groups", held, len(c.shardsFor(7)), c.holds(1))
	}
}

func TestANewLeaderCrowdsNoZoneForWantOfANodeThatItHasYetToHear(t *testing.T) {
	c := newCluster(t, 6, 3, 4)
	c.Members[0].Draining, c.silent[4], c.newLeader = true, 100*time.Millisecond, true
	for _, order := range c.plan() {
		if !c.outlivesEachZone(order.Voters) {
			t.Errorf("group %d is ordered to %v", order.Group, order.Voters)
		}
	}
}

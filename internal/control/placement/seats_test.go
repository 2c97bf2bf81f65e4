package placement_test

import (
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

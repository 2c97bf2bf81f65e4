package placement_test

import (
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func (c *cluster) shardsFor(id wire.NodeID) (shards []wire.GroupID) {
	for _, s := range c.Shards {
		if slices.Contains(s.Destined(), id) {
			shards = append(shards, s.ID)
		}
	}
	return shards
}

func TestAFullNodeIsGivenNoShardWhileAnotherHasRoom(t *testing.T) {
	for name, trouble := range map[string]func(*cluster){
		"dead":     func(c *cluster) { c.silent[2] = 2 * replaceAfter },
		"draining": func(c *cluster) { c.Members[1].Draining = true },
	} {
		for _, zones := range []int{1, 3} { // of three, node 5 is then alone in its own
			c := newCluster(t, 4, zones, 12)
			c.join(1)
			c.full = []wire.NodeID{5}
			trouble(c)
			if c.settle(); len(c.shardsFor(2))+len(c.shardsFor(5)) > 0 {
				t.Fatalf("in %d zones, the %s node has shards %v, and the full one %v", zones, name, c.shardsFor(2), c.shardsFor(5))
			}
			c.full = nil
			if c.settle(); len(c.shardsFor(5)) == 0 {
				t.Errorf("in %d zones, a node that has room again gets no shard", zones)
			}
		}
	}
}

func TestANewcomerThatIsFullGivesWayOnlyToOneWithRoom(t *testing.T) {
	c := newCluster(t, 3, 1, 1)
	c.join(2)
	c.Members[0].Draining, c.Control = true, []wire.NodeID{2, 3, 4}
	c.Shards[0].Move = &wire.Relocation{Voters: []wire.NodeID{2, 3, 5}}
	c.full = []wire.NodeID{4, 5}
	if orders := c.plan(); len(orders) > 0 {
		t.Errorf("with no room anywhere, the orders are %+v", orders)
	}
	c.full = []wire.NodeID{5}
	if orders := c.plan(); len(orders) != 1 || !slices.Equal(orders[0].Voters, []wire.NodeID{2, 3, 4}) {
		t.Errorf("the orders are %+v", orders)
	}
}

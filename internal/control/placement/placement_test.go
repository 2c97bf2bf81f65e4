package placement_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

const replaceAfter = 5 * time.Minute

// A cluster carries out plans. Each move takes two rounds.
type cluster struct {
	testing.TB
	wire.Map
	zones   int
	silent  map[wire.NodeID]time.Duration
	loads   map[wire.GroupID]wire.ShardLoad
	random  *rand.Rand
	copies  int
	full    []wire.NodeID
	ailing  []wire.NodeID
	evicted []wire.NodeID

	planner   wire.NodeID
	newLeader bool
}

func newCluster(t testing.TB, nodes, zones, shards int) *cluster {
	c := &cluster{
		TB: t, zones: zones, silent: map[wire.NodeID]time.Duration{}, loads: map[wire.GroupID]wire.ShardLoad{}, random: rand.New(rand.NewPCG(1, 2)),
	}
	c.join(nodes)
	c.Shards = placement.Found(c.Members, shards)
	for _, m := range c.Members[:placement.ControlSize(nodes)] {
		c.Control = append(c.Control, m.ID)
	}
	return c
}

func (c *cluster) join(count int) {
	for range count {
		c.Members = append(c.Members, wire.Member{ID: wire.NodeID(len(c.Members) + 1), Zone: fmt.Sprint("zone", len(c.Members)%c.zones)})
	}
}

// skew gives the shards sizes within a factor of two, and traffic within a factor of ten.
func (c *cluster) skew() {
	for _, s := range c.Shards {
		c.loads[s.ID] = wire.ShardLoad{Bytes: 1<<30 + c.random.Uint64N(1<<30), Requests: 10_000 / (1 + c.random.Uint64N(10))}
	}
}

func (c *cluster) plan() []wire.MoveOrder {
	return placement.Plan(placement.Facts{
		Map: &c.Map, ReplaceAfter: replaceAfter, Loads: c.loads, Seed: c.random.Uint64(), Full: c.full, Ailing: c.ailing, Evicted: c.evicted, NewLeader: c.newLeader, Planner: c.planner,
		Health: func(id wire.NodeID) (bool, time.Duration) { return c.silent[id] == 0, c.silent[id] },
		Rested: func(wire.GroupID) (bool, bool) { return true, true },
	})
}

// round reports whether anything was ordered or under way.
func (c *cluster) round() (busy bool) {
	orders, incoming := c.plan(), map[wire.NodeID]int{}
	for i := range c.Shards {
		if s := &c.Shards[i]; s.Move != nil {
			for _, id := range s.Move.Voters {
				if !slices.Contains(s.Replicas, id) {
					incoming[id]++
				}
			}
			s.Replicas, s.Move, busy = s.Move.Voters, nil, true
		}
	}
	for _, order := range orders {
		if order.Group == wire.ControlGroup {
			c.Control = order.Voters
			continue
		}
		s := &c.Shards[order.Group-1]
		if len(slices.Compact(slices.Sorted(slices.Values(order.Voters)))) < len(s.Replicas) {
			c.Fatalf("shard %d on nodes %v is ordered to %v", s.ID, s.Replicas, order.Voters)
		}
		for _, id := range order.Voters {
			if slices.Contains(s.Replicas, id) {
				continue
			}
			if c.copies, incoming[id] = c.copies+1, incoming[id]+1; incoming[id] > 2 || c.silent[id] > 0 {
				c.Fatalf("node %d, silent for %v, is sent %d replicas at once", id, c.silent[id], incoming[id])
			}
		}
		s.Move = &wire.Relocation{Voters: order.Voters}
	}
	return busy || len(orders) > 0
}

func (c *cluster) settle() {
	c.Helper()
	for rounds, quiet := 0, 0; quiet < 10; rounds++ {
		if quiet++; c.round() {
			quiet = 0
		}
		if rounds > 5000 {
			c.Fatal("the moves never end")
		}
	}
}

// most returns how far the heaviest node is above the mean, among those that should hold shards.
func (c *cluster) most(weigh func(s *wire.Shard, id wire.NodeID) uint64) float64 {
	sums, total, nodes := map[wire.NodeID]uint64{}, uint64(0), 0
	for _, s := range c.Shards {
		for _, id := range s.Replicas {
			sums[id], total = sums[id]+weigh(&s, id), total+weigh(&s, id)
		}
	}
	for _, m := range c.Members {
		if !m.Draining && c.silent[m.ID] == 0 {
			nodes++
		}
	}
	return float64(slices.Max(slices.Collect(maps.Values(sums)))) * float64(nodes) / float64(total)
}

func (c *cluster) bytes(s *wire.Shard, _ wire.NodeID) uint64 { return c.loads[s.ID].Bytes }

func (c *cluster) reads(s *wire.Shard, id wire.NodeID) uint64 {
	if s.Replicas[0] != id {
		return 0
	}
	return c.loads[s.ID].Requests
}

func (c *cluster) mostPeers() (most int) {
	peers := map[wire.NodeID][]wire.NodeID{}
	for _, s := range c.Shards {
		for _, id := range s.Replicas {
			peers[id] = append(peers[id], s.Replicas...)
		}
	}
	for _, all := range peers {
		slices.Sort(all)
		most = max(most, len(slices.Compact(all))-1)
	}
	return most
}

func (c *cluster) wantZones(zones int) {
	c.Helper()
	for g := range c.Groups {
		seen := map[string]bool{}
		for _, id := range g.Replicas {
			seen[c.Member(id).Zone] = true
		}
		if len(seen) != zones {
			c.Fatalf("group %d on nodes %v is in %d zones, want %d", g.ID, g.Replicas, len(seen), zones)
		}
	}
}

func (c *cluster) holds(id wire.NodeID) (groups int) {
	for g := range c.Groups {
		if g.Holds(id) {
			groups++
		}
	}
	return groups
}

func (c *cluster) wantEven() {
	c.Helper()
	bytes, reads, peers := c.most(c.bytes), c.most(c.reads), c.mostPeers()
	if c.Logf("bytes %.2f and reads %.2f of the mean at most, %d peers, %d copies", bytes, reads, peers, c.copies); bytes > 1.35 || reads > 1.8 || peers > 14 {
		c.Fatal("the cluster is uneven")
	}
}

func TestANewClusterStaysAsItIs(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {2, 1}, {3, 1}, {3, 3}, {6, 3}, {30, 1}, {300, 3}} {
		if orders := newCluster(t, size[0], size[1], 4*size[0]).plan(); len(orders) > 0 {
			t.Errorf("%d nodes in %d zones get the orders %v", size[0], size[1], orders)
		}
	}
}

func TestGrowthEvensOutWithFewPeers(t *testing.T) {
	longtest.Mark(t)
	for _, zones := range []int{1, 3} {
		for _, step := range []int{3, 57} {
			t.Run(fmt.Sprintf("%d zones, %d at a time", zones, step), func(t *testing.T) {
				c := newCluster(t, 3, zones, 400)
				c.skew()
				for len(c.Members) < 60 {
					c.join(step)
					c.settle()
				}
				c.wantEven()
				if c.wantZones(zones); len(c.Control) != 5 {
					t.Errorf("the control group is nodes %v", c.Control)
				}
			})
		}
	}
}

func TestNoisyLoadsMoveNothing(t *testing.T) {
	c := newCluster(t, 30, 3, 300)
	c.skew()
	usual, orders := maps.Clone(c.loads), 0
	for round := range 400 {
		for _, s := range c.Shards {
			load := usual[s.ID]
			load.Requests = load.Requests * (90 + c.random.Uint64N(21)) / 100
			c.loads[s.ID] = load
		}
		if c.round() && round >= 200 {
			orders++
		}
	}
	if c.wantEven(); orders > 4 {
		t.Errorf("%d of the last 200 rounds had moves", orders)
	}
}

func TestASilentNodeIsReplacedOnlyInTime(t *testing.T) {
	c := newCluster(t, 30, 3, 300)
	c.skew()
	c.settle()
	held := c.holds(1)
	c.silent[1] = replaceAfter
	if c.settle(); c.holds(1) != held {
		t.Fatalf("node 1 went from %d groups to %d too early", held, c.holds(1))
	}
	c.silent[1]++
	if c.settle(); c.holds(1) > 0 {
		t.Fatalf("node 1 still holds %d groups", c.holds(1))
	}
	c.wantZones(3)
	c.wantEven()

	delete(c.silent, 1)
	if c.settle(); c.holds(1) < held/2 {
		t.Fatalf("node 1 is back, and holds only %d groups", c.holds(1))
	}
}

func TestAZoneIsLostAndComesBack(t *testing.T) {
	c := newCluster(t, 30, 3, 300)
	c.skew()
	for id := wire.NodeID(3); id <= 30; id += 3 {
		c.silent[id] = 2 * replaceAfter
	}
	c.settle()
	c.wantZones(2)
	clear(c.silent)
	c.settle()
	c.wantZones(3)
	c.wantEven()
}

func TestDrainingDownToThree(t *testing.T) {
	c := newCluster(t, 12, 3, 48)
	for id := wire.NodeID(1); id <= 9; id++ {
		c.Member(id).Draining = true
		if c.settle(); c.holds(id) > 0 {
			t.Fatalf("node %d still holds %d groups", id, c.holds(id))
		}
	}
	c.wantZones(3)
}

func TestNothingIsOrderedThatCannotHelp(t *testing.T) {
	c := newCluster(t, 3, 3, 4)
	c.silent[1] = 2 * replaceAfter
	if orders := c.plan(); len(orders) > 0 {
		t.Errorf("with no node to spare, the orders are %v", orders)
	}
	c.join(2)
	c.silent[2] = 2 * replaceAfter
	if orders := c.plan(); len(orders) > 0 {
		t.Errorf("with no majority, the orders are %v", orders)
	}
}

func TestASilentNewcomerLosesItsPlace(t *testing.T) {
	c := newCluster(t, 3, 3, 1)
	c.join(1)
	c.Shards[0].Move = &wire.Relocation{Voters: []wire.NodeID{4, 2, 3}}
	c.silent[4] = time.Minute
	if orders := c.plan(); len(orders) != 1 || !slices.Equal(slices.Sorted(slices.Values(orders[0].Voters)), []wire.NodeID{1, 2, 3}) {
		t.Errorf("the orders are %v", orders)
	}
}

func TestTheControlGroupGivesUpGrowingWhenTooFewNodesStay(t *testing.T) {
	c := newCluster(t, 3, 3, 1)
	c.join(2)
	c.ControlChanges.Move = &wire.Relocation{Voters: []wire.NodeID{4, 1, 2, 3, 5}}
	c.Member(3).Draining, c.Member(5).Draining, c.Member(4).Lost = true, true, true
	if orders := c.plan(); len(orders) != 1 || orders[0].Group != wire.ControlGroup || !slices.Equal(slices.Sorted(slices.Values(orders[0].Voters)), []wire.NodeID{1, 2, 3}) {
		t.Errorf("the orders are %v", orders)
	}
	c.ControlChanges.Move.Voters = []wire.NodeID{1, 2, 3}
	if orders := c.plan(); len(orders) > 0 {
		t.Errorf("the next orders are %v", orders)
	}
}

func BenchmarkPlan(b *testing.B) {
	for _, shards := range []int{4000, 40_000} {
		b.Run(fmt.Sprint("1000 nodes and ", shards, " shards"), func(b *testing.B) {
			c := newCluster(b, 1000, 3, shards)
			c.skew()
			for b.Loop() {
				c.plan()
			}
		})
	}
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func (c *cluster) status() *wire.Status { return c.call(wire.Call{Verb: wire.GetStatus}).Status }

// It can send to its peers but gets nothing from them, so it stores no write.
func TestADeafNodeIsShownAndReplaced(t *testing.T) {
	c := newCurrentCluster(t, 4, func(cfg *node.Config) { cfg.ReplaceAfter = 30 * time.Second })
	c.do(put("k", time.Hour))
	c.wait(10 * time.Second)
	deaf := c.leader().shard().Roster.Voters[2]
	c.severed = func(_, to wire.NodeID) bool { return to == deaf }
	c.wait(20 * time.Second)
	if c.status().Release.Signal == wire.Go {
		t.Error("the signal is go beside a deaf node")
	}
	c.until("the deaf node is replaced", func() bool { return !slices.Contains(c.status().Shards[0].Replicas, deaf) })
	c.until("it holds up no release", func() bool { return c.status().Release.Signal == wire.Go })
}

// Two nodes cannot reach each other. Both reach the third, so every group keeps its leader.
func TestTheStatusCallsNoServedShardLeaderless(t *testing.T) {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.Shards = 3 })
	c.wait(10 * time.Second)
	c.severed = func(from, to wire.NodeID) bool { return from != 3 && to != 3 }
	c.wait(20 * time.Second)
	status := c.status()
	for _, shard := range status.Shards {
		if c.target = shard.ID; c.leader() == nil {
			t.Fatalf("shard %d is not served", shard.ID)
		}
	}
	if status.Release.Signal == wire.Stop {
		t.Errorf("every shard is served, but the status says %+v", status.Release)
	}
}

// Whichever link is cut, one way, the status names every leader, and waits if the two share a group.
func TestTheStatusIsTrueBesideAnyCutLink(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const nodes = 5
	c := newCurrentCluster(t, nodes, func(cfg *node.Config) { cfg.Shards = nodes })
	for link := range wire.NodeID(nodes * nodes) {
		a, b := link/nodes+1, link%nodes+1
		c.severed = nil
		c.until("all is well", func() bool { return c.status().Release.Signal == wire.Go })
		c.severed = func(from, to wire.NodeID) bool { return from == a && to == b }
		c.wait(10 * time.Second)
		for range 20 {
			c.wait(200 * time.Millisecond)
			status := c.status()
			share := a != b && (status.Nodes[a-1].Control && status.Nodes[b-1].Control ||
				slices.ContainsFunc(status.Shards, func(s wire.ShardStatus) bool { return slices.Contains(s.Replicas, a) && slices.Contains(s.Replicas, b) }))
			signal, down := status.Release.Signal, slices.ContainsFunc(status.Nodes, func(n wire.NodeStatus) bool { return !n.Up })
			if down || signal == wire.Stop || share && signal != wire.Wait || a == b && signal != wire.Go {
				t.Fatalf("with no way from node %d to node %d: %+v", a, b, status.Release)
			}
		}
	}
}

// A shard's report takes the same way round as its leader's check-in.
func TestAFloorRisesThoughAShardsLeaderCannotReachTheControlGroups(t *testing.T) {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.Shards = 3 })
	c.wait(10 * time.Second)
	leader, follower := c.controlRoles()
	c.severed = func(from, to wire.NodeID) bool { return from+to == leader.id+follower.id }
	c.wait(5 * time.Second)
	c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: 2})
	c.until("the floor has risen", func() bool { return c.status().Floors.App == 2 })
}

// The shard is idle, so a replica that gets no entries is not behind.
func TestNoNodeCanStopIfTheOthersCannotReachEachOther(t *testing.T) {
	for name, severed := range map[string]func(from, to, a, b wire.NodeID) bool{
		"a cut":       func(from, to, a, b wire.NodeID) bool { return from == a && to == b },
		"a deaf node": func(_, to, a, _ wire.NodeID) bool { return to == a },
	} {
		c := newCurrentCluster(t, 3, nil)
		c.wait(10 * time.Second)
		stays := c.leader().id
		a, b := stays%3+1, (stays+1)%3+1
		hazards := c.stopHazards
		c.severed = func(from, to wire.NodeID) bool { return severed(from, to, a, b) }
		c.wait(10 * time.Second)
		if len(hazards(stays)) == 0 {
			t.Errorf("beside %s, node %d may stop", name, stays)
		}
		if said := hazards(a); len(said) > 0 {
			t.Errorf("beside %s, its own end may not stop: %v", name, said)
		}
		c.severed = nil
		c.until("all is well", func() bool { return len(hazards(stays)) == 0 })
	}
}

func (c *cluster) stopHazards(id wire.NodeID) []string {
	accounts := map[wire.NodeID]*wire.NodeReply{}
	for _, m := range c.members {
		accounts[m.id] = new(ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{Map: true}))
	}
	return placement.StopHazards(id, accounts[id].Map, accounts)
}

func TestANodeThatHasJustStartedNamesItsCut(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.wait(10 * time.Second)
	stays := c.leader().id
	a, b := c.members[stays%3], c.members[(stays+1)%3]
	c.severed = func(from, to wire.NodeID) bool { return from != stays && to != stays }
	a.kill()
	b.kill()
	a.start()
	b.start()
	for range 50 {
		if c.wait(100 * time.Millisecond); len(c.stopHazards(stays)) == 0 {
			t.Fatalf("node %d may stop", stays)
		}
	}
	c.severed = nil
	c.until("all is well", func() bool { return len(c.stopHazards(stays)) == 0 })
}

func TestANewControlLeaderCallsNoLiveNodeDown(t *testing.T) {
	c := newCluster(t, 5)
	c.wait(10 * time.Second)
	leader := func() wire.NodeID {
		nodes := c.status().Nodes
		if i := slices.IndexFunc(nodes, func(n wire.NodeStatus) bool { return !n.Up }); i >= 0 {
			t.Fatalf("node %d runs, and is called down", nodes[i].ID)
		}
		return nodes[slices.IndexFunc(nodes, func(n wire.NodeStatus) bool { return n.LeadsControl })].ID
	}
	first := leader()
	c.members[first-1].node.HandOver()
	c.until("another leads", func() bool { return leader() != first })
}

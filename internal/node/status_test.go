package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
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

package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

func (c *cluster) status() *wire.Status { return c.call(wire.Call{Verb: wire.GetStatus}).Status }

// It can send to its peers but gets nothing from them, so it stores no write.
func TestADeafNodeIsShownAndReplaced(t *testing.T) {
	if openbug.Reproduces(t, "the signal is go beside a deaf node") {
		return
	}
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
}

// Two nodes cannot reach each other. Both reach the third, so every group keeps its leader.
func TestTheStatusCallsNoServedShardLeaderless(t *testing.T) {
	if openbug.Reproduces(t, "every shard is served, but the status says") {
		return
	}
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

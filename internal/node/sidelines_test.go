package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func (c *cluster) sidelined() (ids []wire.NodeID) {
	for _, node := range c.call(wire.Call{Verb: wire.GetStatus}).Status.Nodes {
		if node.Sidelined {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func (c *cluster) leaderless() (shards []wire.GroupID) {
	for _, shard := range c.call(wire.Call{Verb: wire.GetStatus}).Status.Shards {
		if shard.Leader == 0 {
			shards = append(shards, shard.ID)
		}
	}
	return shards
}

func TestShardsServeAfterADeathAndAReboot(t *testing.T) {
	for _, version := range []memory.Version{memory.Sidelines - 1, memory.Sidelines} {
		c := newClusterAt(t, version, version, version, version, version)
		c.wait(time.Second)
		c.members[0].kill()
		c.wait(3 * time.Second)
		c.members[1].reboot()
		c.wait(3 * time.Second)
		sidelined, stopped := c.sidelined(), c.leaderless()
		if sidelines := version >= memory.Sidelines; len(sidelined) == 1 != sidelines || len(stopped) == 0 != sidelines {
			t.Errorf("at store floor %d, nodes %v are sidelined and shards %v have no leader", version, sidelined, stopped)
		}
		c.members[0].start()
		c.wait(time.Second)
		if sidelined := c.sidelined(); sidelined != nil {
			t.Errorf("nodes %v are sidelined, and all are up", sidelined)
		}
	}
}

func TestANodeThatItsFellowsHearIsNotSidelined(t *testing.T) {
	c := newCluster(t, 5)
	c.wait(time.Second)
	muted := c.members[int(c.leaderOfControl().id)%5]
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		return from == muted.id && letter.Topic == wire.CheckInTopic
	}
	c.wait(5 * time.Second)
	if sidelined := c.sidelined(); sidelined != nil {
		t.Fatalf("nodes %v are sidelined", sidelined)
	}
}

func TestANewGenerationAsksForANewRuling(t *testing.T) {
	c := newCluster(t, 5)
	c.wait(time.Second)
	m, rulings := c.members[int(c.leaderOfControl().id)%5], 0
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		if to == m.id && letter.Topic == wire.RulingTopic {
			rulings++
		}
		return false
	}
	c.wait(time.Second)
	if rulings != 0 {
		t.Fatalf("a node that has its ruling got %d more", rulings)
	}
	m.node.BeginGeneration()
	c.wait(time.Second)
	if rulings == 0 {
		t.Fatal("it goes by the ruling of its last generation")
	}
}

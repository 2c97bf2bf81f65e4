package node_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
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

// The sidelined node never meets the rebooted one, and the leader that gave the ruling does not give the lift.
func TestWhoeverHearsOfALiftKnowsTheGenerationThatRejoinedByTheOrder(t *testing.T) {
	c := newCluster(t, 5)
	c.wait(time.Second)
	ruler, exile, rebooted := c.members[0], c.members[1], c.members[2]
	known := func(m *member) []byte { return m.disk.Batch().Get(layout.Generation(rebooted.id)) }
	former := known(rebooted)
	c.severed = func(from, to wire.NodeID) bool { return from == exile.id || to == exile.id }
	c.wait(3 * time.Second)
	rebooted.reboot()
	c.wait(3 * time.Second)
	if c.leaderOfControl() != ruler || !exile.isSidelinedIn(rebooted) || c.leaderless() != nil || bytes.Equal(known(rebooted), former) {
		t.Fatal("it has not rejoined by the order")
	}

	ruler.kill()
	c.severed = func(from, to wire.NodeID) bool {
		return from == exile.id && to == rebooted.id || from == rebooted.id && to == exile.id
	}
	c.until("it hears of its order", func() bool { return exile.isSidelinedIn(exile) })
	c.until("it hears of the lift", func() bool { return !exile.isSidelinedIn(exile) })
	if !bytes.Equal(known(exile), known(rebooted)) {
		t.Fatal("it would count the word of a store that has been replaced")
	}
}

func (m *member) isSidelinedIn(holder *member) bool {
	return holder.node.Sidelines().Of(m.id) != 0
}

// Each node is away for long enough to lose its seat.
func TestTheControlGroupsLeadDoesNotRunAheadOfARollingRestart(t *testing.T) {
	longtest.Mark(t)
	c := newCurrentCluster(t, 7, func(cfg *node.Config) {
		cfg.Shards = 7
		for i := range cfg.Founders {
			cfg.Founders[i].Zone = fmt.Sprint("zone", i%3)
		}
	})
	c.wait(time.Second)
	leader, changes := c.leaderOfControl(), 0
	for _, m := range c.members {
		c.until("it has handed over", m.node.HandOver)
		m.kill()
		c.wait(5 * time.Second)
		m.start()
		c.wait(4 * time.Second)
		if next := c.leaderOfControl(); next != leader {
			leader, changes = next, changes+1
		}
	}
	if changes > 3 {
		t.Errorf("its leader has changed %d times", changes)
	}
}

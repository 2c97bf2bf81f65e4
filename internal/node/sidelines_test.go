package node_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/verify/openbug"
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
	// Only a leader that it reaches finds it well.
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		m, err := raftlog.ParseMessage(letter.Body)
		return from == rebooted.id && letter.Topic == wire.RaftTopic && err == nil && m.GetType() == raftpb.MsgPreVote
	}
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

// zonedCluster has six nodes in three zones. Its shards have one node of each, and nodes 4 and 5 share some.
func zonedCluster(t *testing.T) *cluster {
	c := newCurrentCluster(t, 6, func(cfg *node.Config) {
		cfg.Shards, cfg.Founders = 12, slices.Clone(cfg.Founders)
		for i := range cfg.Founders {
			cfg.Founders[i].Zone = fmt.Sprint(i % 3)
		}
	})
	c.wait(time.Second)
	return c
}

func fourthReachesOnly(peer wire.NodeID) func(from, to wire.NodeID) bool {
	return func(from, to wire.NodeID) bool { return from == 4 && to != peer || to == 4 && from != peer }
}

func TestShardsServeAfterARebootBesideANodeThatIsHalfAlive(t *testing.T) {
	for fault, inject := range map[string]func(c *cluster){
		"closed port": func(c *cluster) { c.severed = func(_, to wire.NodeID) bool { return to == 4 } },
		"one link":    func(c *cluster) { c.severed = fourthReachesOnly(5) },
		"hung disk":   func(c *cluster) { c.members[3].stalls = func() bool { return true } },
	} {
		t.Run(fault, func(t *testing.T) {
			c := zonedCluster(t)
			inject(c)
			c.wait(8 * time.Second)
			order := c.members[0].node.Sidelines().Of(4)
			c.members[1].reboot()
			c.wait(5 * time.Second)
			if stopped := c.leaderless(); stopped != nil || order == 0 || c.members[0].node.Sidelines().Of(4) != order {
				t.Fatalf("node 4 had order %d; now nodes %v are sidelined, and shards %v have no leader", order, c.sidelined(), stopped)
			}
			c.severed = nil
			c.members[3].reboot()
			c.until("the order is lifted", func() bool { return c.members[0].node.Sidelines().Of(4) == 0 })
		})
	}
}

func TestASidelinedNodeIsRecalledForAShardThatItCanServe(t *testing.T) {
	c := zonedCluster(t)
	c.severed = fourthReachesOnly(5)
	c.until("node 4 is sidelined", func() bool { return c.members[0].node.Sidelines().Of(4) != 0 })
	c.wait(time.Second)
	c.members[5].kill()
	c.wait(6 * time.Second)
	shards := slices.DeleteFunc(c.members[4].groups(), func(g wire.GroupState) bool { return !g.Roster.Votes(4) || !g.Roster.Votes(6) })
	if len(shards) == 0 || slices.ContainsFunc(shards, func(g wire.GroupState) bool { return g.Leader != 4 && g.Leader != 5 }) {
		t.Fatalf("nodes 4 and 5 reach each other, and node 5 has %s", wire.JSON(shards))
	}
}

func TestANodeIsNotSidelinedFromAShardWhoseThirdVoterCannotRejoin(t *testing.T) {
	for _, rebootAfter := range []time.Duration{0, time.Second, 2 * time.Second, 3 * time.Second} {
		c := zonedCluster(t)
		c.severed = fourthReachesOnly(5)
		c.wait(rebootAfter)
		c.members[5].reboot()
		c.wait(10 * time.Second)
		shards := slices.DeleteFunc(c.members[4].groups(), func(g wire.GroupState) bool { return !g.Roster.Votes(4) || !g.Roster.Votes(6) })
		if len(shards) == 0 || slices.ContainsFunc(shards, func(g wire.GroupState) bool { return g.Leader == 0 }) {
			t.Errorf("node 6 rebooted %v after the cut; nodes 4 and 5 reach each other, and node 5 has %s", rebootAfter, wire.JSON(shards))
		}
	}
}

func TestShardsServeAfterARebootBesideThePeerThatACutNodeReaches(t *testing.T) {
	if openbug.Reproduces(t, "have no leader") {
		return
	}
	c := zonedCluster(t)
	c.severed = fourthReachesOnly(5)
	c.wait(5 * time.Second)
	c.members[5].crash()
	c.wait(10 * time.Second)
	c.members[5].reboot()
	c.wait(10 * time.Second)
	if stopped := c.leaderless(); stopped != nil {
		t.Errorf("shards %v have no leader", stopped)
	}
}

// Five voters would not outlive the first zone, and three cannot bear a death and a reboot.
func TestShardsServeAfterADeathAndARebootAmongUnevenZones(t *testing.T) {
	if openbug.Reproduces(t, "have no leader") {
		return
	}
	c := newCurrentCluster(t, 5, func(cfg *node.Config) {
		cfg.Shards, cfg.Founders = 6, slices.Clone(cfg.Founders)
		for i, zone := range []string{"a", "b", "c", "a", "a"} {
			cfg.Founders[i].Zone = zone
		}
	})
	c.wait(5 * time.Second)
	c.members[1].crash()
	c.wait(10 * time.Second)
	c.members[0].reboot()
	c.wait(10 * time.Second)
	if stopped := slices.DeleteFunc(c.members[2].groups(), func(g wire.GroupState) bool { return g.Leader != 0 }); len(stopped) > 0 {
		t.Errorf("these groups have no leader: %s", wire.JSON(stopped))
	}
}

func TestANodeMayNotStopBesideASidelinedOne(t *testing.T) {
	c := zonedCluster(t)
	c.severed = fourthReachesOnly(0)
	c.until("node 4 is sidelined", func() bool { return c.members[4].node.Sidelines().Of(4) != 0 })
	c.severed = nil
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		return from == 4 && letter.Topic == wire.CheckInTopic
	}
	c.wait(3 * time.Second)
	if hazards := c.stopHazards(5); len(hazards) == 0 || !strings.Contains(hazards[0], "sidelined") {
		t.Fatalf("nodes %v are sidelined, and the hazards of stopping node 5 are %q", c.sidelined(), hazards)
	}
	c.loses = nil
	c.until("node 5 may stop", func() bool { return len(c.stopHazards(5)) == 0 })
}

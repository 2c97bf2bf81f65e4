package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// Of the four nodes that could take the replica, all but one are cut from a voter that stays.
func TestARepairGoesRoundCutLinks(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for spare := range 4 {
		c := newCurrentCluster(t, 7, func(cfg *node.Config) { cfg.ReplaceAfter = 10 * time.Second })
		c.wait(10 * time.Second)
		held := c.status().Shards[0].Replicas
		var cut []wire.NodeID
		for _, m := range c.members {
			if !slices.Contains(held, m.id) {
				cut = append(cut, m.id)
			}
		}
		cut = slices.Delete(cut, spare, spare+1)
		control, _ := c.controlRoles()
		stay := slices.DeleteFunc(slices.Clone(held), func(id wire.NodeID) bool { return id == control.id })
		voter, dead := stay[0], stay[1]
		c.severed = func(from, to wire.NodeID) bool { return to == voter && slices.Contains(cut, from) }
		c.members[dead-1].kill()
		for range 3 {
			c.wait(50 * time.Second)
		}
		if shard := c.status().Shards[0]; slices.Contains(shard.Replicas, dead) {
			t.Errorf("with nodes %v cut from node %d, the shard stays on %v, moving to %v", cut, voter, shard.Replicas, shard.MovingTo)
		}
	}
}

// A node that is cut from the control group's leader still votes and leads, though it is to be replaced.
func TestMovesEndBesideACutFromTheControlLeader(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for _, tt := range []struct {
		name         string
		replaceAfter time.Duration
		leaving      int
		dead         bool
	}{
		{"a repair", 10 * time.Second, 1, true},
		{"a removal", 10 * time.Second, 1, false},
		{"a removal while the cut node stays", time.Hour, 1, false},
		{"a dead node's removal", time.Hour, 1, true},
		{"two removals", 10 * time.Second, 2, false},
		{"two removals while the cut node stays", time.Hour, 2, false},
	} {
		for far := range 3 {
			t.Run(fmt.Sprint(tt.name, " ", far), func(t *testing.T) {
				c := newCurrentCluster(t, 4+tt.leaving, func(cfg *node.Config) { cfg.ReplaceAfter, cfg.Shards = tt.replaceAfter, 10 })
				c.wait(10 * time.Second)
				control, _ := c.controlRoles()
				others := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m == control })
				cut, leaving := others[far].id, others[len(others)-tt.leaving:]
				c.severed = func(from, to wire.NodeID) bool { return from == control.id && to == cut }
				c.wait(4 * time.Second)
				for _, m := range leaving {
					if !tt.dead || tt.replaceAfter == time.Hour {
						c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: m.id}})
					}
					if tt.dead {
						m.kill()
					}
				}
				c.wait(50 * time.Second)
				for _, shard := range c.status().Shards {
					holds := func(id wire.NodeID) bool { return slices.Contains(shard.Replicas, id) }
					lacksMajority := tt.dead && holds(control.id) && holds(cut)
					unfinished := holds(cut) && tt.replaceAfter < time.Hour || slices.ContainsFunc(leaving, func(m *member) bool { return holds(m.id) })
					if unfinished && !lacksMajority {
						t.Errorf("with node %d cut from node %d, shard %d stays on %v, moving to %v", control.id, cut, shard.ID, shard.Replicas, shard.MovingTo)
					}
				}
			})
		}
	}
}

// newCutCluster has ten shards, node 1 as the control group's leader, and one link cut both ways.
func newCutCluster(t *testing.T, nodes int, a, b wire.NodeID) *cluster {
	c := newCurrentCluster(t, nodes, func(cfg *node.Config) { cfg.ReplaceAfter, cfg.Shards = 10*time.Second, 10 })
	c.wait(10 * time.Second)
	if control, _ := c.controlRoles(); control.id != 1 {
		t.Fatalf("node %d leads the control group", control.id)
	}
	c.severed = func(from, to wire.NodeID) bool { return from == a && to == b || from == b && to == a }
	c.wait(4 * time.Second)
	return c
}

func drainBesideACut(t *testing.T, leaving, peer wire.NodeID) {
	c := newCutCluster(t, 5, leaving, peer)
	c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: leaving}})
	c.wait(45 * time.Second)
	c.wait(45 * time.Second)
	if n := c.status().Nodes[leaving-1]; n.Groups+n.OwesPurges > 0 {
		t.Errorf("cut from node %d, node %d is in %d groups, and owes %d purges", peer, leaving, n.Groups, n.OwesPurges)
	}
}

// The control group's leader holds two of the node's shards, and leads neither at first.
func TestAShardThatACutNodeLeavesGetsALeaderThatReachesIt(t *testing.T) {
	drainBesideACut(t, 4, 1)
}

func TestADrainEndsThoughTheNodeIsCutFromAShardsLeader(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	drainBesideACut(t, 3, 1)
	drainBesideACut(t, 3, 2)
}

func TestARepairEndsThoughTheOnlySpareIsCutFromAHolder(t *testing.T) {
	const spare, cut, dead = 1, 3, 4
	c := newCutCluster(t, 4, spare, cut)
	c.members[dead-1].kill()
	c.wait(45 * time.Second)
	c.wait(45 * time.Second)
	for _, shard := range c.status().Shards {
		if slices.Contains(shard.Replicas, dead) && !slices.Contains(shard.Replicas, spare) {
			t.Errorf("shard %d stays on %v, moving to %v", shard.ID, shard.Replicas, shard.MovingTo)
		}
	}
}

func TestTheStatusNamesTheCutThatHoldsUpARepair(t *testing.T) {
	c := newCutCluster(t, 4, 1, 3)
	c.members[3].kill()
	c.wait(30 * time.Second)
	findings := c.status().Release.Findings
	if !slices.ContainsFunc(findings, func(f wire.Finding) bool { return strings.Contains(f.Fact, "Nodes 1 and 3 get no answers") }) {
		t.Errorf("the status says %v", findings)
	}
}

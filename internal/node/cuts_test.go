package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// Of the four nodes that could take the replica, all but one are cut from a voter that stays.
func TestARepairGoesRoundCutLinks(t *testing.T) {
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

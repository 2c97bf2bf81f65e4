package node_test

import (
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

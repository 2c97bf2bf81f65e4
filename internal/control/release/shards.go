package release

import (
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// A stoppage is the shards that have no leader for one cause, and the nodes that they wait for.
type stoppage struct {
	shards []wire.GroupID
	nodes  []wire.NodeID
}

func (s *stoppage) add(shard wire.GroupID, nodes []wire.NodeID) {
	s.shards = append(s.shards, shard)
	s.nodes = append(s.nodes, nodes...)
	slices.Sort(s.nodes)
	s.nodes = slices.Compact(s.nodes)
}

func (s *stoppage) fact() string {
	return about(s.shards, "Shard %s has no leader, and waits", "%d shards have no leader (%s), and wait") +
		about(s.nodes, " for node %s.", " for %d nodes: %s.")
}

func (j *judge) shards() {
	nodes := map[wire.NodeID]*wire.NodeStatus{}
	for i := range j.Nodes {
		nodes[j.Nodes[i].ID] = &j.Nodes[i]
	}
	var outnumbered, repairing, rejoining, electing stoppage
	for _, shard := range j.Shards {
		if shard.Leader != 0 {
			continue
		}
		switch down, awaited := absent(shard, nodes); {
		case len(shard.MovingTo) == 1 || len(shard.Replicas) == 1 && len(j.Nodes) > 1 && len(down) == 0:
			repairing.add(shard.ID, nil)
		case len(down) > 0 && !wire.HasMajority(shard.Replicas, wire.Besides(down)):
			outnumbered.add(shard.ID, down)
		case len(awaited) > 0:
			rejoining.add(shard.ID, awaited)
		default:
			electing.add(shard.ID, nil)
		}
	}
	if len(outnumbered.shards) > 0 {
		j.find(wire.Stop, outnumbered.fact(), "A shard needs most of its nodes. Bring them back; if their disks are gone, `lethe repair` with their ids rebuilds it from its survivor.")
	}
	if len(repairing.shards) > 0 {
		j.find(wire.Stop, about(repairing.shards, "Shard %s is under repair.", "%d shards are under repair: %s."),
			"That takes seconds. If this lasts, or the survivor has rebooted, run `lethe repair` again.")
	}
	if len(rejoining.shards) > 0 {
		j.find(wire.Stop, rejoining.fact(), "A replica that has rebooted must hear from all the others. "+
			"Bring that node back, or `lethe node declare-lost` it if it will never return.")
	}
	if len(electing.shards) > 0 {
		j.find(wire.Stop, about(electing.shards, "Shard %s has no leader.", "%d shards have no leader: %s."),
			"An election takes a moment. If this lasts, `lethe node status --peers ...` shows what each replica waits for.")
	}
}

// absent returns a shard's replicas that are down, and those for which another waits in order to rejoin.
func absent(shard wire.ShardStatus, nodes map[wire.NodeID]*wire.NodeStatus) (down, awaited []wire.NodeID) {
	for _, id := range shard.Replicas {
		node := nodes[id]
		if node == nil || !node.Up {
			down = append(down, id)
			continue
		}
		for _, other := range node.Awaits {
			if slices.Contains(shard.Replicas, other) {
				awaited = append(awaited, other)
			}
		}
	}
	return down, awaited
}

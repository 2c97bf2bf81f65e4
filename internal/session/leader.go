package session

import "github.com/lanternway/lethe/internal/wire"

// LeaderOf returns the node that most likely leads an owner's shard, or zero.
func (s *Session) LeaderOf(owner string) wire.NodeID {
	if r := s.routes.Load(); r != nil && len(r.shards) > 0 {
		if shard := r.shardOf(r.placeOf(owner)); len(shard.nodes) > 0 {
			return shard.nodes[shard.leader.Load()]
		}
	}
	return 0
}

package wire

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// CheckEviction stands in for a control leader that would begin a raise of the store floor whatever is moving.
// A group outlives one node that is old or lost, at any step of a move.
func (s *Status) CheckEviction(version memory.Version) error {
	var leader NodeID
	absent := 0
	moves := slices.ContainsFunc(s.Shards, func(shard ShardStatus) bool { return len(shard.MovingTo) > 0 })
	for _, node := range s.Nodes {
		if node.LeadsControl && node.StoreVersion < min(version, memory.GuardedEvictions) {
			leader = node.ID
		}
		if node.Groups > 0 && node.Lost || !node.Lost && node.StoreVersion < version {
			absent++
		}
		moves = moves || node.Draining && node.Groups > 0 // between two of them
	}
	begun := slices.ContainsFunc(s.Raises, func(raise FloorStatus) bool { return raise.Fleet == memory.StoreFleet && raise.Evict })
	if leader == 0 || absent < 2 || !moves || begun {
		return nil
	}
	return memory.Errorf(memory.Conflict, "replicas are moving, and node %d leads the control group on a binary that cannot tell whether this raise would stop their groups; "+
		"upgrade or stop that node first, or let the moves end", leader)
}

package placement

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// Found splits a new cluster's hash space evenly. Leaders go round a ring of the nodes, and
// their followers are a few steps further on, so a node has about a dozen peers
// at most in a cluster of any size. The steps differ from lap to lap, so that a
// dead node's load falls on several of them.
func Found(members []wire.Member, count int) []wire.Shard {
	ring := interleaveZones(members)
	boundary := func(i int) uint32 { return uint32(uint64(i) << 32 / uint64(count)) }
	shards := make([]wire.Shard, count)
	for i := range shards {
		leader, lap := i%len(ring), i/len(ring)
		if count < len(ring) {
			leader = i * len(ring) / count
		}
		steps := [Replication]int{0, 1 + Replication*(lap%2), 2 + Replication*(lap/2%2)}
		var chosen []wire.Member
		for _, step := range steps[:min(Replication, len(ring))] {
			chosen = append(chosen, nextReplica(ring, leader+step, chosen))
		}
		shards[i] = wire.Shard{ID: wire.GroupID(i + 1), Range: wire.Range{First: boundary(i), Last: boundary(i+1) - 1}, Changed: 1}
		for _, member := range chosen {
			shards[i].Replicas = append(shards[i].Replicas, member.ID)
		}
	}
	return shards
}

// nextReplica returns the first node from a point of the ring that is in a new
// zone or, failing that, not yet chosen.
func nextReplica(ring []wire.Member, from int, chosen []wire.Member) (fallback wire.Member) {
	for i := range ring {
		candidate := ring[(from+i)%len(ring)]
		if !slices.ContainsFunc(chosen, func(c wire.Member) bool { return c.Zone == candidate.Zone }) {
			return candidate
		}
		if fallback.ID == 0 && !slices.Contains(chosen, candidate) {
			fallback = candidate
		}
	}
	return fallback
}

// interleaveZones spreads each zone's nodes evenly round a ring.
func interleaveZones(members []wire.Member) []wire.Member {
	size, rank := map[string]int{}, map[wire.NodeID]int{}
	for _, member := range members {
		rank[member.ID] = size[member.Zone]
		size[member.Zone]++
	}
	return slices.SortedStableFunc(slices.Values(members), func(a, b wire.Member) int {
		return cmp.Or(cmp.Compare(rank[a.ID]*size[b.Zone], rank[b.ID]*size[a.Zone]), cmp.Compare(a.Zone, b.Zone))
	})
}

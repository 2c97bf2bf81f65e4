package control

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/floor"
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// replication is how many nodes hold a shard.
const replication = 3

func (m *Machine) found(g *wire.Genesis) {
	if len(g.Members) == 0 {
		return
	}
	members := slices.SortedFunc(slices.Values(g.Members), func(a, b wire.Member) int { return cmp.Compare(a.ID, b.ID) })
	m.binaries = map[wire.NodeID]memory.Version{}
	for i := range members {
		members[i].Changed = 1
		m.binaries[members[i].ID] = g.StoreVersion
	}
	m.adopt(&wire.Map{Version: 1, Hasher: g.Hasher, Control: g.Control, Members: members, Shards: place(members, max(g.Shards, 1))})
	m.leases.Period = max(g.LeaseTicks, 1)
	m.floors.App = floor.Floor{Fleet: memory.AppFleet, Version: 1}
	m.floors.Store = floor.Floor{Fleet: memory.StoreFleet, Version: g.StoreVersion}

	m.save(key(mapKey), m.cluster)
	m.save(key(binariesKey), m.binaries)
	m.save(key(clockKey), m.leases.Clock)
	m.saveFloor(&m.floors.App)
	m.saveFloor(&m.floors.Store)
}

// adopt starts from a map, with every shard silent.
func (m *Machine) adopt(cluster *wire.Map) {
	m.cluster = cluster
	m.shards = make([]wire.ShardReport, len(cluster.Shards))
	m.shardAt = map[wire.GroupID]int{}
	for i, shard := range cluster.Shards {
		m.shardAt[shard.ID] = i
	}
}

// changeMap replaces the map with an edited copy at the next version.
func (m *Machine) changeMap(edit func(next *wire.Map)) {
	next := *m.cluster
	next.Version++
	next.Members, next.OwnerRenames = slices.Clone(next.Members), slices.Clone(next.OwnerRenames)
	edit(&next)
	m.cluster = &next
	m.save(key(mapKey), m.cluster)
}

// place splits the hash space evenly. Leaders go round a ring of the nodes, and
// their followers are a few steps further on, so a node has about a dozen peers
// at most in a cluster of any size. The steps differ from lap to lap, so that a
// dead node's load falls on several of them.
func place(members []wire.Member, count int) []wire.Shard {
	ring := interleaveZones(members)
	boundary := func(i int) uint32 { return uint32(uint64(i) << 32 / uint64(count)) }
	shards := make([]wire.Shard, count)
	for i := range shards {
		leader, lap := i%len(ring), i/len(ring)
		if count < len(ring) {
			leader = i * len(ring) / count
		}
		steps := [replication]int{0, 1 + replication*(lap%2), 2 + replication*(lap/2%2)}
		var chosen []wire.Member
		for _, step := range steps[:min(replication, len(ring))] {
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

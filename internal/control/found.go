package control

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/wire"
)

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
	m.adopt(&wire.Map{Version: 1, Hasher: g.Hasher, Control: g.Control, Members: members, Shards: placement.Found(members, max(g.Shards, 1))})
	m.leases.Period = max(g.LeaseTicks, 1)
	m.floors.App = floor.Floor{Fleet: memory.AppFleet, Version: 1}
	m.floors.Store = floor.Floor{Fleet: memory.StoreFleet, Version: g.StoreVersion}

	SaveMap(m.batch, layout.ControlMap(), m.cluster)
	m.save(layout.ControlBinaries.Key(), m.binaries)
	m.save(layout.ControlClock.Key(), m.leases.Clock)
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

// changeMap replaces the map with an edited copy at the next version. The edit
// must set Changed wherever it changes a member or a shard.
func (m *Machine) changeMap(edit func(next *wire.Map)) {
	next := *m.cluster
	next.Version++
	next.Members, next.OwnerRenames = slices.Clone(next.Members), slices.Clone(next.OwnerRenames)
	edit(&next)
	m.cluster = &next
	SaveMap(m.batch, layout.ControlMap(), next.Since(next.Version-1))
}

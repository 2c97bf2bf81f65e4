package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/wire"
)

// The map says which silent nodes are sidelined, so that their shards can rejoin without them (package replica).
// That takes one change of a member to order and one to lift. Shards settle it among themselves, and report nothing.

// A Listener tells what the control group's leader has heard lately.
type Listener interface {
	Silent(id wire.NodeID) bool
	// Misses reports whether a node has said that another does not answer it. Nothing is known unless it is up.
	Misses(id, other wire.NodeID) (misses, known bool)
}

// DueSidelines returns the silent nodes to sideline now, at most one in each shard. Their fellow
// replicas must miss them too, since a node that still answers one may be serving.
func (m *Machine) DueSidelines(heard Listener) (due []wire.NodeID) {
	// Among three nodes, the control group would itself wait for the silent one.
	if !m.sidelines() || len(m.cluster.Members) <= placement.Replication {
		return nil
	}
	sidelined, fellows := map[wire.NodeID]bool{}, map[wire.NodeID][]wire.NodeID{}
	for _, member := range m.cluster.Members {
		if member.Sidelined != 0 {
			sidelined[member.ID] = true
		} else if !member.Lost && heard.Silent(member.ID) {
			fellows[member.ID] = nil
		}
	}
	for i := 0; i < len(m.cluster.Shards) && len(fellows) > 0; i++ {
		replicas := m.cluster.Shards[i].Replicas
		for _, id := range replicas {
			if known, isSilent := fellows[id]; isSilent {
				fellows[id] = append(known, replicas...)
			}
		}
	}
	for _, member := range m.cluster.Members {
		missed, spared := false, false
		for _, fellow := range fellows[member.ID] {
			misses, known := heard.Misses(fellow, member.ID)
			missed = missed || known && misses
			spared = spared || known && !misses || sidelined[fellow]
		}
		if missed && !spared {
			due, sidelined[member.ID] = append(due, member.ID), true
		}
	}
	return due
}

func (m *Machine) sidelines() bool {
	return m.cluster != nil && m.floors.Store.Version >= memory.Sidelines
}

// changeSidelines lifts orders and gives others, in one version of the map.
func (m *Machine) changeSidelines(lifts []wire.Sideline, silent []wire.NodeID) {
	stands := func(lift wire.Sideline) bool {
		member := m.cluster.Member(lift.Node)
		return member != nil && member.Sidelined == lift.Order
	}
	if len(silent) == 0 && !slices.ContainsFunc(lifts, stands) || !m.sidelines() {
		return
	}
	m.changeMap(func(next *wire.Map) {
		for _, lift := range lifts {
			if member := next.Member(lift.Node); stands(lift) {
				member.Sidelined, member.Changed = 0, next.Version
			}
		}
		for _, id := range silent {
			if member := next.Member(id); member != nil && member.Sidelined == 0 && !member.Lost {
				member.Sidelined, member.Changed = next.Version, next.Version
			}
		}
	})
}

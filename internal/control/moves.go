package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/wire"
)

// group returns a group's entry in the map, or nil.
func (m *Machine) group(id wire.GroupID) *wire.Shard {
	if id == wire.ControlGroup {
		return m.cluster.ControlGroup()
	}
	if at, ok := m.shardAt[id]; ok {
		return &m.cluster.Shards[at]
	}
	return nil
}

// changeGroup edits a copy of a group's entry, in the next version of the map.
func (m *Machine) changeGroup(id wire.GroupID, edit func(*wire.Shard)) {
	group := *m.group(id)
	m.changeMap(func(next *wire.Map) {
		group.Changed = next.Version
		if edit(&group); id == wire.ControlGroup {
			next.Control, next.ControlChanges = group.Replicas, wire.ControlChanges{Move: group.Move, Moved: group.Moved, Changed: group.Changed}
		} else {
			next.Shards = slices.Clone(next.Shards)
			next.Shards[m.shardAt[id]] = group
		}
	})
}

// orderMove ignores an order that was planned from an older state of the group, or
// that comes during a split.
func (m *Machine) orderMove(order wire.MoveOrder) {
	if group := m.group(order.Group); group == nil || group.Split != nil || group.UnderRepair() || group.Changed != order.Changed || !m.mayHold(group, order.Voters) {
		return
	}
	m.changeGroup(order.Group, func(group *wire.Shard) {
		stays := func(id wire.NodeID) bool { return slices.Contains(order.Voters, id) }
		others := slices.DeleteFunc(slices.Clone(group.Holders()), stays)
		if group.Move == nil && len(others) == 0 && len(order.Voters) == len(group.Replicas) {
			group.Replicas = order.Voters
			return
		}
		earlier := slices.DeleteFunc(others, func(id wire.NodeID) bool { return slices.Contains(group.Replicas, id) })
		group.Move = &wire.Relocation{ID: wire.MoveID(group.Changed), Voters: order.Voters, Earlier: earlier}
	})
}

// mayHold reports whether the voters are enough distinct members, and none that
// is new to the group is on its way out of the cluster.
func (m *Machine) mayHold(group *wire.Shard, voters []wire.NodeID) bool {
	for i, id := range voters {
		member := m.cluster.Member(id)
		if member == nil || slices.Contains(voters[:i], id) || (member.Lost || member.Draining) && !group.Holds(id) {
			return false
		}
	}
	return len(voters) >= min(len(group.Replicas), placement.Replication)
}

func (m *Machine) awaits(end wire.MoveEnd) bool {
	group := m.group(end.Group)
	return group != nil && group.Move != nil && group.Move.ID == end.Move
}

func (m *Machine) endMove(end wire.MoveEnd) {
	if m.awaits(end) {
		m.changeGroup(end.Group, func(group *wire.Shard) {
			group.Replicas, group.Moved, group.Move = group.Move.Voters, end.Move, nil
		})
	}
}

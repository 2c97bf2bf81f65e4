package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// repair bars the lost nodes and orders all the repairs in one step, or changes nothing. Package repair has the whole.
func (m *Machine) repair(call *wire.RepairCall) wire.Reply {
	if err := m.checkRepair(call); err != nil {
		return refuse(err)
	}
	for _, id := range call.Lost {
		if !m.cluster.IsLost(id) {
			m.changeMember(id, func(member *wire.Member) { member.Lost = true })
		}
	}
	for _, order := range call.Shards {
		holders := m.shards[m.shardAt[order.Shard]].Holders
		if split := m.group(order.Shard).Split; order.Divided {
			m.endSplit(&wire.ShardReport{Shard: split.Child, Range: wire.Range{First: split.At}})
			m.orderRepair(split.Child, order.Survivor, holders)
		}
		m.orderRepair(order.Shard, order.Survivor, holders)
	}
	return wire.Reply{}
}

func (m *Machine) orderRepair(id wire.GroupID, survivor wire.NodeID, reported []wire.NodeID) {
	m.changeGroup(id, func(shard *wire.Shard) {
		holders := slices.Concat(shard.Holders(), reported)
		if shard.UnderRepair() {
			holders = append(holders, shard.Move.Repair.Holders...)
		}
		slices.Sort(holders)
		earlier := slices.DeleteFunc(slices.Clone(shard.Holders()), func(id wire.NodeID) bool { return id == survivor || slices.Contains(shard.Replicas, id) })
		shard.Move = &wire.Relocation{ID: wire.MoveID(shard.Changed), Voters: []wire.NodeID{survivor}, Earlier: earlier, Repair: &wire.Repair{Holders: slices.Compact(holders)}}
		shard.Split = nil
		shard.Repairs++
	})
	// The survivor may not have finished the step that a lost leader has reported, and could not skip it.
	if known, g := &m.shards[m.shardAt[id]], m.latest(); g != nil && !g.Finished && known.Shard != 0 {
		known.Migration.Done = false
		m.save(layout.ControlReports.Key(uint64(id)), known)
	}
}

var errRepairOutdated = memory.Errorf(memory.Conflict, "the shard map has changed since the survey; repeat the command")

func (m *Machine) checkRepair(call *wire.RepairCall) *memory.Error {
	switch {
	case call == nil || len(call.Shards) == 0:
		return invalid("a repair needs the shards and their survivors")
	case m.backups.State != wire.TargetActive:
		return memory.Errorf(memory.Conflict, "the cluster has no active backup target, so nothing shows which erases the lost nodes have confirmed")
	}
	for _, id := range call.Lost {
		if m.cluster.Member(id) == nil {
			return memory.Errorf(memory.NotFound, "the cluster has no node %d", id)
		}
	}
	isLost := func(id wire.NodeID) bool { return m.cluster.IsLost(id) || slices.Contains(call.Lost, id) }
	ordered := map[wire.GroupID]bool{}
	for _, order := range call.Shards {
		if ordered[order.Shard] || order.Shard == wire.ControlGroup {
			return invalid("a repair names each shard once")
		}
		ordered[order.Shard] = true
		if err := m.checkRepairOrder(order, isLost); err != nil {
			return err
		}
	}
	for group := range m.cluster.Groups {
		survives := wire.HasMajority(group.Replicas, func(id wire.NodeID) bool { return !isLost(id) })
		// Only its replicas know the roster of a group that moves.
		if !ordered[group.ID] && group.Move == nil && !survives {
			return errRepairOutdated
		}
	}
	return nil
}

func (m *Machine) checkRepairOrder(order wire.RepairOrder, isLost func(wire.NodeID) bool) *memory.Error {
	shard := m.group(order.Shard)
	if shard == nil || shard.Changed != order.Changed || !shard.Holds(order.Survivor) || isLost(order.Survivor) || order.Divided && shard.Split == nil {
		return errRepairOutdated
	}
	// That backup would hold puts which the repaired shard has lost, and so could never note the end of.
	if part := m.shards[m.shardAt[order.Shard]].Backup.Part; part.Time > order.Time {
		return memory.Errorf(memory.Conflict, "backup %s has a later state of shard %d than node %d has; restore that backup into a new cluster",
			part.Backup, order.Shard, order.Survivor)
	}
	return nil
}

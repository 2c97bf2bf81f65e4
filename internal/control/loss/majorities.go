package loss

import (
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Rosters returns the newest committed roster that the map or some replicas of a group have, and the next.
// That is the same, unless the best log has another: voters that rejoin elect that log, and so commit it.
func Rosters(listed wire.Roster, replicas []wire.GroupState) (committed, next wire.Roster) {
	committed = listed
	var best wire.GroupState
	for _, replica := range replicas {
		if replica.Roster.Version >= committed.Version {
			committed = replica.Roster
		}
		if best.Last.Behind(replica.Last) {
			best = replica
		}
	}
	if best.Logged != nil && best.Logged.Version > committed.Version {
		return committed, *best.Logged
	}
	return committed, committed
}

// Check refuses to lose a node if one of its groups could never have a majority
// again, without it and the others. It goes by both Rosters of each group.
func Check(id wire.NodeID, others []wire.NodeID, cluster *wire.Map, replicas []wire.GroupState) *memory.Error {
	listed, held := map[wire.GroupID]wire.Roster{}, map[wire.GroupID][]wire.GroupState{}
	for group := range cluster.Groups {
		listed[group.ID], held[group.ID] = group.Roster(), nil
	}
	for _, replica := range replicas {
		held[replica.Group] = append(held[replica.Group], replica)
	}
	controlWaits := slices.ContainsFunc(held[wire.ControlGroup], func(r wire.GroupState) bool { return slices.Contains(r.WaitsFor, id) })
	for _, group := range slices.Sorted(maps.Keys(held)) {
		committed, next := Rosters(listed[group], held[group])
		if controlWaits && group != wire.ControlGroup {
			next = committed // a shard that stops can be repaired, but only once the control group serves
		}
		for _, roster := range []wire.Roster{committed, next} {
			voters := roster.Voters
			gone := slices.DeleteFunc(slices.Clone(voters), func(v wire.NodeID) bool { return v != id && !slices.Contains(others, v) })
			if roster.Votes(id) && !roster.HasQuorum(wire.Besides(gone)) {
				return memory.Errorf(memory.Conflict, "group %d could never have a majority again: of its voters %v, nodes %v would be lost, "+
					"counting any whose declaration is unfinished; start node %d instead, or run `lethe repair` with all those nodes", group, voters, gone, id)
			}
		}
	}
	return nil
}

// checkUnseenLogs takes a silent voter of a moving group to have logged the swap.
func (d *Declaration) checkUnseenLogs() *memory.Error {
	gone := slices.Concat(d.barred, d.listed.Nodes, []wire.NodeID{d.id})
	for group := range d.cluster.Groups {
		if d.decided() || group.Move == nil || !slices.Contains(group.Move.Voters, d.id) || wire.HasMajority(group.Move.Voters, wire.Besides(gone)) {
			continue
		}
		for _, a := range d.absent {
			if slices.Contains(wire.Without(group.Replicas, gone), a.Node.ID) {
				return memory.Errorf(memory.Unavailable, "group %d is moving to nodes %v, of which most would be lost, and node %d may have logged that; "+
					"start node %[3]d, or declare it lost first", group.ID, group.Move.Voters, a.Node.ID)
			}
		}
	}
	return nil
}

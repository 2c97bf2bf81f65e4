// Package loss declares a node lost, without the control group.
//
// A node that is barred stays barred, and one node's word spreads to all. So no
// node may bar another until it is certain that every group keeps a majority,
// whatever other operators are declaring at that moment. A declaration has three steps:
//
//	survey  Ask every node, and refuse on what they say. This changes nothing.
//	agree   A majority of the nodes add it to one list, by a round of Paxos.
//	tell    Each node bars it.
//
// Every later declaration counts the nodes on that list as lost. One that stops
// halfway holds no lock, and a repeat finishes it.
package loss

import (
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Vote returns a node's vote after a call, and whether it grants the call. The vote
// must be synced before the answer leaves.
func Vote(vote wire.LossVote, call *wire.LossCall) (_ wire.LossVote, granted bool) {
	switch {
	case len(call.Nodes) == 0 && call.Ballot > vote.Promised: // strictly, so that no two commands win one ballot
		vote.Promised = call.Ballot
		return vote, true
	case len(call.Nodes) > 0 && call.Ballot >= vote.Promised:
		return wire.LossVote{Promised: call.Ballot, Accepted: call.Ballot, Nodes: call.Nodes}, true
	}
	return vote, false
}

// Check refuses to lose a node if one of its groups could never have a majority
// again, without it and the others. It goes by the newest roster of each group
// that the map or any replica has.
func Check(id wire.NodeID, others []wire.NodeID, cluster *wire.Map, replicas []wire.GroupState) *memory.Error {
	rosters := map[wire.GroupID]wire.Roster{}
	for group := range cluster.Groups {
		rosters[group.ID] = group.Roster()
	}
	for _, replica := range replicas {
		if replica.Roster.Version >= rosters[replica.Group].Version {
			rosters[replica.Group] = replica.Roster
		}
	}
	for _, group := range slices.Sorted(maps.Keys(rosters)) {
		voters := rosters[group].Voters
		gone := slices.DeleteFunc(slices.Clone(voters), func(v wire.NodeID) bool { return v != id && !slices.Contains(others, v) })
		if slices.Contains(voters, id) && 2*len(gone) >= len(voters) {
			return memory.Errorf(memory.Conflict, "group %d could never have a majority again: of its voters %v, nodes %v would be lost, "+
				"counting any whose declaration is unfinished; start node %d instead, or restore a backup", group, voters, gone, id)
		}
	}
	return nil
}

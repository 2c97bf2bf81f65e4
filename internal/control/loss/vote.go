// Package loss declares a node lost, without the control group.
//
// A node that is barred stays barred. So no node may bar another until it is certain
// that every group keeps a majority, whatever other operators are declaring at that
// moment. A declaration has four steps:
//
//	survey   Ask every node, and refuse on what they say. This changes nothing.
//	agree    A majority of the nodes add it to one list, by a round of Paxos.
//	tell     Each node bars it, unless it hears it or has promised a later ballot.
//	confirm  The control group bars it everywhere, once a majority report that they do.
//
// Every later declaration counts the nodes on that list as lost. One that stops
// halfway holds no lock, and a repeat finishes it. If its node has returned instead,
// the repeat or the next declaration takes that off the list.
package loss

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// Vote returns a node's vote after a call, and whether it grants the call. The vote
// must be synced before the answer leaves.
func Vote(vote wire.LossVote, call *wire.LossCall) (_ wire.LossVote, granted bool) {
	switch {
	case !call.Accepts() && call.Ballot > vote.Promised: // strictly, so that no two commands win one ballot
		vote.Promised = call.Ballot
		return vote, true
	case call.Accepts() && call.Ballot >= vote.Promised:
		return wire.LossVote{Promised: call.Ballot, Accepted: call.Ballot, Nodes: call.Nodes}, true
	}
	return vote, false
}

// Obeys reports whether a node with this vote may bar another when it is told to.
// The command of store version 3 names no ballot.
func Obeys(vote wire.LossVote, id wire.NodeID, call *wire.LossCall) bool {
	return slices.Contains(vote.Nodes, id) && vote.Promised == cmp.Or(call.Ballot, vote.Accepted)
}

// Confirmed reports whether a majority have barred a node. One node's word is not
// enough, since it may have obeyed a key that the others know to be revoked.
func Confirmed(cluster *wire.Map, bars func(wire.NodeID) bool) bool {
	return wire.HasMajority(slices.Sorted(maps.Keys(electors(cluster))), bars)
}

// electors leaves out the nodes that hold nothing. One that is drained may be
// stopped, and one that has just joined may need the control group to start.
func electors(cluster *wire.Map) map[wire.NodeID]bool {
	all := map[wire.NodeID]bool{}
	for group := range cluster.Groups {
		for _, id := range group.Replicas {
			all[id] = true
		}
	}
	for _, member := range cluster.Members {
		if member.Lost {
			delete(all, member.ID)
		} else if cluster.Version == 0 { // no node has a map
			all[member.ID] = true
		}
	}
	return all
}

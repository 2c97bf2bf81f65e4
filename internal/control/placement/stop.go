package placement

import (
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// StopHazards says, in words, what speaks against stopping a node now. It goes by
// the accounts that nodes give of themselves, and takes a missing one for silence.
//
// Every other voter of the node's groups must be well, not only a majority: if
// the node's machine reboots, it will wait for them all.
func StopHazards(id wire.NodeID, cluster *wire.Map, accounts map[wire.NodeID]*wire.NodeReply) (hazards []string) {
	for group := range cluster.Groups {
		if group.Holds(id) {
			if hazard := stopHazard(id, group, cluster, accounts); hazard != "" && !slices.Contains(hazards, hazard) {
				hazards = append(hazards, hazard)
			}
		}
	}
	return hazards
}

func stopHazard(id wire.NodeID, group *wire.Shard, cluster *wire.Map, accounts map[wire.NodeID]*wire.NodeReply) string {
	replicaAt := func(id wire.NodeID) *wire.GroupState {
		if account := accounts[id]; account != nil {
			if i := slices.IndexFunc(account.Groups, func(g wire.GroupState) bool { return g.Group == group.ID }); i >= 0 {
				return &account.Groups[i]
			}
		}
		return nil
	}
	var leader *wire.GroupState
	for _, holder := range group.Holders() {
		if replica := replicaAt(holder); replica != nil && replica.Serving && (leader == nil || replica.Term > leader.Term) {
			leader = replica
		}
	}
	switch {
	case leader == nil:
		return fmt.Sprintf("group %d has no leader", group.ID)
	case len(leader.Roster.Voters) < Replication:
		return "the cluster has too few nodes to do without one"
	}
	stays := func(other wire.NodeID) bool { return other != id && slices.Contains(leader.Roster.Voters, other) }
	for _, voter := range leader.Roster.Voters {
		switch replica := replicaAt(voter); {
		case voter == id:
		case cluster.Member(voter) != nil && cluster.Member(voter).Lost:
			return fmt.Sprintf("node %d is lost, and has not been replaced yet", voter)
		case accounts[voter] == nil:
			return fmt.Sprintf("node %d does not answer", voter)
		case leader.Sidelined == voter:
			return fmt.Sprintf("node %d is sidelined until the control group finds it well", voter)
		case !accounts[voter].Clock:
			return fmt.Sprintf("node %d does not know the time", voter)
		case replica == nil || replica.Rejoining || replica.Behind || replica.Applied+wire.NearEntries < leader.Applied:
			return fmt.Sprintf("node %d is still catching up", voter)
		case slices.ContainsFunc(accounts[voter].Unreached, stays):
			return fmt.Sprintf("node %d gets no answers from another node that would stay, or takes it for sidelined", voter)
		}
	}
	return ""
}

package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A raise of the store floor that evicts stops the old nodes. As it is applied, it sees only to the replicas that the map lists.
// The leader sees to moves, since binaries of both versions apply that raise: it admits none beside a move that it
// could stop, and orders no move onto an old node meanwhile.

// BeginsEviction reports whether a call would have old nodes stopped.
func (m *Machine) BeginsEviction(call *wire.Call) bool {
	evicts := call.Verb == wire.RaiseFloor && call.Fleet == memory.StoreFleet && call.Evict
	return evicts && m.cluster != nil && call.Version > max(m.evictsBelow(), m.floors.Store.Version) && len(m.oldNodes(call.Version)) > 0
}

func (m *Machine) evictsBelow() memory.Version {
	if raise := m.floors.Store.Raise; raise != nil && raise.Evict {
		return raise.Target
	}
	return 0
}

// Evicted returns the nodes that the raise under way will stop, or one among some calls that are about to be logged.
func (m *Machine) Evicted(calls ...wire.Call) (nodes []wire.NodeID) {
	below := m.evictsBelow()
	for i := range calls {
		if m.BeginsEviction(&calls[i]) {
			below = calls[i].Version
		}
	}
	if below == 0 {
		return nil
	}
	for _, old := range m.oldNodes(below) {
		nodes = append(nodes, old.Node)
	}
	return nodes
}

// SafeMoves returns a command's orders, less those that bring a group to an Evicted node.
func (m *Machine) SafeMoves(command *wire.Command) []wire.MoveOrder {
	if len(command.Moves) == 0 {
		return nil
	}
	evicted := m.Evicted(command.Calls...)
	return slices.DeleteFunc(command.Moves, func(order wire.MoveOrder) bool {
		group := m.group(order.Group)
		return group != nil && slices.ContainsFunc(wire.Without(order.Voters, group.Holders()), wire.Among(evicted))
	})
}

// checkEviction allows for every roster that a group may have on its way, which only its replicas know.
func (m *Machine) checkEviction(call *wire.Call) *memory.Error {
	if !m.BeginsEviction(call) {
		return nil
	}
	evicted := m.Evicted(*call)
	for group := range m.cluster.Groups {
		if group.Move == nil {
			continue
		}
		old := slices.DeleteFunc(slices.Clone(group.Holders()), wire.Besides(evicted))
		lost := slices.DeleteFunc(slices.Clone(group.Holders()), func(id wire.NodeID) bool { return !m.cluster.IsLost(id) })
		fewest := min(len(group.Replicas), len(group.Move.Voters))
		if len(old) > 0 && fewest-len(old)-len(lost) < wire.Majority(fewest) {
			return memory.Errorf(memory.Conflict, "group %d is moving, and might have no majority at store version %d; upgrade nodes %v first, or let that move end",
				group.ID, call.Version, old)
		}
	}
	return nil
}
